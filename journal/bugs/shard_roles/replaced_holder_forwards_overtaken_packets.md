# A replaced holder's forwarded packets arrived after later ones

**Found by** seed 840002680 of `--plans core`, 1 in 4,000.

**Cause.** A handover timed out, and the standby took over. The replaced holder still ran, and forwarded the packets of the last 10 ms before the route changed. The receiver
assumes that the flows of an unexpected forwarder move *to* that gateway, so it accepts packets that are up to 30 ms older than direct ones which have passed. These flows had moved the other way.

**Fix.** The receiver records the takeover. It drops and counts what the replaced holder has received until 60 ms after its first connection.

**Test.** `plans/replaced_holder_forwards_overtaken_packets.json`.
