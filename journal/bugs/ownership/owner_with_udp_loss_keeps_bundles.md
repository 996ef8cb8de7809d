# An owner that loses most of its incoming UDP keeps its bundles (open)

**Found by** a model that wrote none of the code. 15c68c6 has the bug too.

**Symptom.** The owner's host dropped 70% of the datagrams to its channel and tunnel ports for 12 s. Each site lost about 1,150 of 1,200 upstream packets,
others waited for 5 to 9 s, and nothing moved.

**Cause.** `AgentPathManager::handle_progress()` ends a stall at any receipt with progress, and the owner watches only its trunks, which use TCP.
That rule is also what [keeps a site with lossy channels from moving](lossy_channels_move_bundle.md).

**Attempt.** While a channel's loss fraction exceeded 10%, progress did not end the stall, reports went out every 65 ms, and twelve consecutive answered
rounds counted as proof against the owner. In three runs, 10 of 12 bundles moved. Each run still failed: sites missed up to 277 packets, with delays of
0.9 to 4.4 s. The proof takes about as long as the repair deadline of 800 ms, and reports that enter through the lossy host are lost too.
`lossy_site_channels_move_bundle` then had 10 moves, probably because the average loss outlasts the loss itself. The attempt was dropped.

**Untried.** Compare the replies with the link's loss during the same rounds, change ports while both are lossy, and suspend the repair deadline meanwhile.
That must not take a policer, which drops large datagrams and passes reports, for a fault of the owner. Or let servers measure the loss of their tunnels.

**Test.** `tests/faults/owner_with_udp_loss_keeps_bundles.py` is expected to fail.
