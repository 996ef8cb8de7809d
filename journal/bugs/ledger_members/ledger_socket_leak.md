# Sockets leaked while a ledger member hung

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** While members were paused, servers, gateways and `web` gained 1.5 to 3 descriptors a second, and never closed them.

**Cause.** `MemberSelector` replaced a member's gRPC channel after each failed probe. gRPC 1.51 leaks the socket of a channel that
is destroyed while it waits for the peer's HTTP/2 settings, if those arrive before the attempt times out. A paused member's kernel
completes the TCP handshake, so every attempt reached that state.

**Fix.** A channel whose connection attempt hangs is kept. It reconnects by itself, with a timeout of 1.5 s, and its backoff is
reset before each probe.

**Cost.** gRPC's timers follow the wall clock. If that is set back during such an attempt, the kernel's SYN retransmissions decide
when the connection returns.

**Test.** `EtcdStore.LeaksNoSocketWhileAMemberIsPaused`.
