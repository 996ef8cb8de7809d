# IPv6 next hops from the plan

It supersedes the fixes in `bugs/core_routes/` for a late, missing, second or moved IPv6 address and for separate links.

## Problem

The IPv4 sessions also carry the IPv6 routes, and BIRD selects their next hop once, when a session starts. Eleven fault scripts each found
a state in which it selected none or a wrong one, and each fix added a guess: a link-local next hop without a global one, which RFC 2545
does not allow, then a preferred source on each route, then ICMPv6 echoes to confirm that source, then a scan of TCP sockets for the
routers to ask. Two such states were still open, in which all downstream IPv6 of a host was lost while `status` was healthy.

## Options

| Option | Verdict |
|---|---|
| The plan has the addresses, and `init` writes `next hop address` | Chosen. BIRD then announces the route even before the host has the address. It deletes `NextHopSelector` and `RouterEchoSocket`, 309 lines, and both open scripts pass unchanged. |
| A second BGP and BFD session over IPv6 | Not built. It would also withdraw the routes of a host whose IPv6 alone fails, but the gateway's probes find that too. Every router would need new sessions at the upgrade. |
| Derive the addresses from the IPv4 ones | Not built. `init` does not know the devices, so it cannot configure them, and to assume that they exist is another guess. |

## Plans of 0.3.0

| The plan | Result | Why |
|---|---|---|
| Routes no IPv6 | Accepted | It needs no next hop. |
| Has a shared network and an IPv6 prefix in `private_prefixes`, as in the guide | Accepted with a warning that names the keys | BIRD takes the link's global address, which is a standard next hop. If that is late, the probes report it. |
| Any other | Refused, with the keys to add | It may have worked only through the link-local next hop, so the upgrade would end its IPv6. |

## What remains

BIRD ignores a route whose next hop is in no network of its own at that time. A host with a late address therefore lacked the IPv6 default
route, which no probe shows; the hosts' files resolve it with `gateway recursive` (`late_ipv6_address_loses_default_route`). A router with
BIRD must have its address before its sessions start, which is why `accept_dad = 0` stays. The probes report one that does not. To change
its gateway mode too would restart its sessions in the upgrade.

## Wrong guesses

- The script that showed routers rejecting the former next hop still lost every packet after the change. Its filter compared an address with a
  prefix set by `!~`, which is a type error in BIRD 2.0.12, so it rejected every route. `standard_router_rejects_ipv6_routes` masks the address.
- The first version wrote an empty `ipv6_links` for a plan without BGP, which the gateway refused. No test of `init` had such a plan.
