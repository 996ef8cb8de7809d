# The upgrade from 15c68c6 leaves IPv6 without routes

**Found by.** A model that wrote none of the code.

**Symptom.** The private network has only IPv4. After the documented upgrade, the routers still have no IPv6 route to a subscriber,
although the changelog lists [that bug](separate_links_lose_ipv6.md) as fixed. `status` is healthy.

**Cause.** BIRD 2.0.12 applies `next hop address` only when a session starts. `birdc configure` keeps the session.

**Fix.** A new upgrade step restarts BIRD on one host at a time, while its gateway and server are stopped. It follows the routers' step,
because their end of each session needs the new next hop too, for the hosts' IPv6 default route. Restarting the sessions on a router
would withdraw routes that carry traffic.

**Cost.** Each host hands its traffic over a second time. A group with one gateway has a second interruption.

**Test.** `Compatibility.15c68c6.upgrade_without_ipv6_prefix` runs the changelog's commands.
