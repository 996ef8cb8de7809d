# The Geneve port gave some corrupt packets a valid checksum

**Cause.** A socket's filter cannot ask the kernel whether an inner checksum is still open. The port guessed that from its value, so a wrong
checksum that equalled the pseudo-header's sum was completed.

**Fix.** The guess is deleted. Only a Linux router on a virtual link leaves a checksum open, and its tunnels now run with `ethtool -K DEVICE tx off`.

**Cost.** Such a router needs that command before its gateways are upgraded.

**Test.** `OffloadedPacketTest.LeavesAWrongChecksumThatEqualsThePseudoHeaderSum`.
