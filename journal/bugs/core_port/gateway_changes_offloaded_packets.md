# The gateway changed packets whose offload state it guessed

**Found by:** a model that wrote none of the code.

**How it showed:** One padded packet in 65,536 inside GRE got its padding as TCP data with a valid checksum. TCP in VXLAN
over virtual links did not pass. With GRO, identifications and the CWR flag changed.

**Cause:** No BPF program can read where a partial checksum starts, or how packets were coalesced. `OffloadedPacket` inferred
both from the packet's bytes.

**Fix:** The plain IP and TUN ports redirect a bundle's packet to a TUN device without offloads and without a queue. The
kernel completes and segments it on the same CPU, and the device's transmit filter copies the results to the ring. The Geneve
port receives in a socket filter, which cannot redirect. It still completes a checksum that equals the pseudo-header's sum,
but only if every length field covers the rest of the packet, so it changes no correct packet.

**Tests:** `IpLinkTest.LeavesAWrongChecksumThatEqualsThePseudoHeaderSum`,
`OffloadedPacketTest.ChangesNoPaddedInnerPacketWhateverItsChecksum`, and the fault tests `gateway_rewrites_tunneled_packet`,
`offloaded_vxlan_packets_corrupted`, `offload_corrupts_tunnel_packets` and `coalescing_changes_packets`.

**Cost:** Each downstream packet passes a second device and a second lookup, and the kernel splits coalesced packets before
the flood limit applies. The plain IP port needs `/dev/net/tun`. Against 15c68c6, in three alternating runs on an idle
32-vCPU EPYC, `gateway_bench --down-gbps 12 --threads 4 --core-threads 6 --owner-threads 6` fell from 2.79 Gbit/s per core (2.61 to
2.87) to 2.51 (2.44 to 2.65), all of it in interrupt time. At eba6ead, on another such machine, it fell from 2.52 (2.47 to 2.53) to 2.05 (1.99 to 2.19).
`efficiency.toml`, which uses Geneve, passed in all six runs. At aa29482, on a machine whose CPUs often waited for its host, it fell from
2.71 (2.47 to 2.77) to 2.14 (1.90 to 2.57). There, five of the six runs of `efficiency.toml` were invalid, including all of aa29482.

**Not fixed:** With Geneve, a corrupt packet whose checksum equals the pseudo-header's sum gets a valid one, and a pending
checksum inside a second UDP tunnel stays incomplete. The latter needs virtual links all the way from the sender.
