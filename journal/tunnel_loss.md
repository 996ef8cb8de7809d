# Servers measure the loss of their tunnels

**Problem.** An owner's host dropped 70% of the datagrams to its channel and tunnel ports for 12 s. Each site lost about 1,150 of
1,200 upstream packets, nothing moved, and `status` was healthy. A model that wrote none of the code found it. Only the site judged an
owner's UDP, and it cannot tell that loss from its own channels'. That rule [keeps a site with lossy channels from moving](bugs/ownership/lossy_channels_move_bundle.md).

## Who measures

| Option | Result |
|---|---|
| The site reports stalls while a channel loses over 10% | Built and dropped earlier. 10 of 12 bundles moved, sites still missed up to 277 packets with delays of 0.9 to 4.4 s, and lossy sites caused 10 wrong moves. |
| Count the loss of heartbeats | Not built. They use another port and thread, and 10 samples in 250 ms cannot tell 25% from 10%. |
| Cumulative counts of the tunnels' traffic | Not built. An idle or demoted server has no traffic, so it could not see the loss end. |
| Numbered probes that four peers echo | Chosen. It covers both directions, and needs no traffic. |

A probe counts as lost only when a later one is answered. Delay, a pause and a total block are thus no loss; the other detectors cover those.

A round lasts 50 ms. It has one probe per peer, and 16 after a loss. They are spread over the round, because 16 equal datagrams leave as one GSO
buffer, which a filter or a burst drops as a whole. A server is at fault after four rounds in which most peers lose 25% of its probes,
and each of those has just measured at most 10% to most of its other peers. A round in which the worker was 90% busy or its socket overflowed is no
evidence, about itself or about others. Two servers have no third opinion, so they do not probe.

## What follows

| Option | Result |
|---|---|
| Stop answering heartbeats | Not built. The eviction adds 250 ms to the 800 ms after which a sender gives up, and in a full group it turns 25% of loss into no service. |
| Demote the server, and report its bundles as stalled | Chosen. A bundle moves only if another server takes it, and the limits on stall moves apply. |

## Results

| Test | Result |
|---|---|
| `owner_with_udp_loss_keeps_bundles`, real processes, one run | No packet missing, and delays of at most 360 ms |
| `TunnelLossTest`, simulated, 200 seeds each (12 in CI): 45 to 80% of one server's data ports, or of all its UDP | All bundles moved within 2 s. |
| The same with 2 to 35% on the whole fabric | No demotion, move or eviction |
| `TunnelLossMonitorTest`: 200 seeds each of a lossy server, changing fabric loss, one lossy pair, overload and one interruption | Only the lossy server reports loss. |

A wrong guess was that a demoted server wins nothing. In 4 of the 200 seeds with lossy heartbeats it had one new bundle for under 0.5 s, probably because its own auction had lost all other bids.

**Cost.** 80 probes and 80 answers per second and server.

**Not covered.** Loss on the published port alone, as on a separate uplink. It looks like the loss of the sites' channels, and other ingress servers carry
their other channels.
