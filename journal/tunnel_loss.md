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

## The sites as the third opinion

This supersedes "Not covered", and the silence of a group of two. The header of a site's datagram has its channel's number in clear, so each ingress server
counts the gaps, and the heartbeats carry how many bundles are lossy and how many lossless (`LossAttribution`).

| Option | Verdict |
|---|---|
| A server probes its own published port | Not built. The probe never leaves the host, so it finds only a firewall rule. |
| Owners report each ingress server's loss | Not built. It is authenticated, but needs a report from every owner to every server. |
| The ingress server counts gaps, from the address that the owner has authenticated | Chosen. A subscriber can forge only its own vote. |

In a group of two, the tunnel's loss is a fact that no subscriber can cause, so one lossy site is enough to tell which end has it. For the published port alone, one or two
lossy sites look exactly like bad modems that ECMP has put on one server. The verdict therefore needs three, and peers that see almost none.

- *Two lossy samples in a row, valid for 1 s, are enough.* A site leaves a lossy channel after one, so the evidence dried up, and a site with both channels there lost 596 packets. A heavily lossy sample now
  counts at once and for 4 s, and one site shows that a recent fault has returned.
- *A bundle without a proven loss is lossless.* With up to 40% of loss on the sites' own channels, 4 of 12 simulated seeds demoted a server. Counting only samples without any gap left 2, requiring almost no lossy bundle at the peers 1, and remembering an unproven loss for as long as a proven one none.
- *Two thirds of the sites have a proven loss.* At 61%, one seed had too many unproven ones. The rule is now a majority, and under a quarter without a gap.

On real processes beside builds, the lossy one of two servers delayed packets by at most 523 ms and lost none (one run).
