# The outage policy

## The problem

Without a session the agent removed its routes, and what happened next depended on each router's firewall. Behind the Debian recipe the LAN
was cut off. Behind a firewall that forwards to the uplinks, a suspended subscriber kept its Internet access.

## How the policy reaches a site

| Option | Why it lost |
|---|---|
| A key in `agent.toml` | 40,000 files. |
| A key in `server.toml` | Servers can disagree, and a site's policy would change with its owner. |
| The join response | It is fixed for a session, which can last for months, and it has no room. |
| **One ledger key, sent in the owner's attachment** | Chosen. Released agents take the attachment for padding, and a join does not depend on it. |

Owners send nothing until a policy is set. An agent that hears owners for 15 s without one returns to the default, which covers the restore of an
older backup.

## How a router enforces it

Changing nftables would tie the agent to one firewall, and BusyBox has none. An unreachable default route in the main table would also cut off the
router's own DNS lookup of the group's name. Two routing rules for forwarded packets need neither. They exist only while the agent has started,
so it now starts before the network, and leaves them in place when a refused subscriber's agent stops.

A fallback only removes the agent's routes. The router's own metrics then choose the uplink. Probing each uplink for Internet access would need
a third party's address.

## The LAN's prefix

The recipe first had each site's /64 typed in. That broke the single image, and RADIUS can change the prefix. The agent now assigns it to
`lan_interface`, and stores it, so that a router which reboots during an outage still has IPv6 to translate.
