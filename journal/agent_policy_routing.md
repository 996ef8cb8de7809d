# Policy routing at the site

## Problem

With the default route in the bundle, a reply from an uplink's own address went into the bundle too, where the gateway
dropped it for its source. SSH to a site's uplink stopped working. Strict reverse-path filtering dropped the channels' own
datagrams for the same reason, and an uplink needed a default route in the main table.

## Options

| Option | Verdict |
|---|---|
| A firewall mark on the channel sockets, as wg-quick does | Not built. It covers only the agent's sockets, and the reverse-path check needs netfilter rules to see the mark. |
| A table per uplink, after a rule that looks up the main table without its default route | Not built. A configured route into the bundle that is not a default route would still capture the uplink's packets. |
| A table per uplink, with `throw` routes for the main table's other networks | Chosen. The LAN stays reachable from an uplink's address, and no route into the bundle is consulted. |

The agent recomputes the tables from a dump at each change of a link, an address or a route. That is O(routes), which is
small on a site router, and it needs no state that a lost notification could corrupt. `PolicyRoutingTest.*` checks the
kernel's lookups, and the installation tests run with `rp_filter = 1`.

The first version removed only routes with its own protocol number at start-up. A foreign default route in one of its
tables then shadowed its own without an error. The tables now belong to the agent entirely.

## Modems that lease the same address

Three modems of one make all lease 192.168.8.100. With `rp_filter = 1` two channels stayed down: the reverse-path lookup has
the addresses but not the interface of arrival, so the first source rule always won. The modems' ARP requests pass the same
check, and failed even with different addresses in one network, because a `throw` route sent that lookup to the main table.

| Option | Verdict |
|---|---|
| Set `rp_filter = 2` on those interfaces | Not built. It weakens a setting that the administrator chose, and a crash leaves it changed. |
| Rules by source port | Not built. ARP has no ports. |
| A firewall mark with `src_valid_mark` | Not built. It needs netfilter on the router. |
| A multipath route over the modems, for the shared address | Chosen. The check accepts any hop, and still rejects a forged LAN address. |

A bound socket uses only its own interface's hop. Unbound TCP would change its modem by the connection, so one more rule
keeps it on the first.
