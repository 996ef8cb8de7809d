# A call became a transfer for good, and a used-up cap then cut it

**Found by** a model that wrote none of the code, in four ways. In the first three, none of the call's next 1,000 packets passed a used-up cap.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The channel carries 64 kbit/s for 3 s. | A real-time flow may take 80% of the measured capacity. No transfer loads a rationed channel, so that estimate never recovered. | On a rationed channel, only the ration's own limit applies. | `CappedCallTest.ACallPassesWhileTheMeasuredCapacityIsBelowItsRate` |
| One SYN of another flow | Flows had keys of 16 bits, and the call shared its entry with that connection. | Keys have 32 bits. | `CappedCallTest.AConnectionWhoseHashAgreesIn16BitsLeavesTheCallAlone` |
| The RTP sequence number wraps. | The header then read as QUIC's long header. | That needs the fixed bit, or the 1,200 bytes of a first datagram. An established real-time flow ignores a handshake. | `CappedCallTest.AnRtpHeaderThatHasTheVersionOfQuicIsNoHandshake`, `FlowProfileTest.AnEstablishedFlowStaysRealTime…` |
| 5,000 TCP connections wait, and a fifth of the DNS queries fail. | Above 4,096 flows, new ones share entries, and the ration never releases a SYN. | TCP shares entries only with TCP. | `CappedCallTest.ACallPassesThousandsOfWaitingConnections` |

All five tests fail without the fixes.

**Cost.** On a rationed line below 480 kbit/s, or below 2.5 Mbit/s while transfers have a share, a VPN that fills the line can now count as real-time.

**Left.** One flow in four billion still shares a call's entry. Thousands of waiting QUIC connections still share entries with DNS and calls (by the code; not run).
