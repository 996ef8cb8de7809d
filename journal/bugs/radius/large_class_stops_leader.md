# One account's Class stopped RADIUS for every subscriber

Found by a model that wrote none of the code, with FreeRADIUS.

**Symptom.** A subscriber with a /56 and 3,835 bytes of `Class` ended its session. The leader then failed every second with "a packet of 4102 bytes is too long", also after a restart.

**Cause.** The budget for `Class` omitted `Delegated-IPv6-Prefix`. The codec's exception ended the leader, and the next one loaded the same session from the ledger.

**Fix.** The budget has those 20 bytes, so a stored session is sent too. A request that cannot be encoded fails alone, like an unanswered one, and marks no server as silent.

**Cost.** A session that is open during the upgrade, and whose `Class` values were within 20 bytes of the limit, has one value fewer in its later records than in its Start.

**Tests.** `RadiusCodec.EveryRecordOfASessionHasTheClassesThatFitIntoItsStop`, `ServerPoolTest.ARequestThatCannotBeEncodedFailsAlone`, `Faults.large_class_stops_radius_leader`.
