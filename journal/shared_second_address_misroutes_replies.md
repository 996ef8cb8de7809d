# A shared second address misroutes an uplink's replies

**Found by** a model that wrote none of the code.

**Symptom.** Each of two uplinks had a leased /32 and 192.168.100.2. Only 13 of 32 clients could connect to the second uplink's leased
address. The ISP dropped the other replies, which left by the first uplink.

**Cause.** `plan_source_rules` (src/agent/daemon/policy_routing.cpp) gives the second uplink's table the hops of both for the shared address.
The rule for that uplink's own address selects the same table.

**Possible fix.** Give the merged routes a table of their own.

**Test.** `tests/faults/shared_second_address_misroutes_replies.py`.
