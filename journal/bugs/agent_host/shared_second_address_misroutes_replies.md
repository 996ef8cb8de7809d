# A shared second address misroutes an uplink's replies

**Found by** a model that wrote none of the code.

**Symptom.** Each of two uplinks had a leased /32 and 192.168.100.2. Only 13 of 32 clients could connect to the second uplink's leased
address. The ISP dropped the other replies, which left by the first uplink.

**Cause.** The second uplink's table got the hops of both uplinks for the shared address. The rule for that uplink's own address selected the
same table.

**Fix.** If that uplink has another address, `plan_source_table` merges the hops into a copy of its table.

**Cost.** One table per such address. It is that of an unused channel, so the agent stays within its nine. With eight channels none is
unused, and the copy has an id above 100,000, which no other agent can have. The rule priorities stay within the nine.

**Tests.** `PolicyRoutingTest.SharedAddressesDoNotChangeTheRoutesOfAnUplinksOwnAddress`, `tests/faults/agent_host/shared_second_address_misroutes_replies.py`.
