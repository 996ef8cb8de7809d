# Lost packets were outside the listed outage

**Found by.** The simulator, once its checker no longer widened each listed outage by up to 600 ms.

**Symptom.** Downstream packets were in no counter, and `show bundle` listed no outage for their time.

| Seed | Cause | Fix |
|---|---|---|
| 500204 | A heartbeat has the age of the last accounted time. A standby that read it late dated the failure too late. | The outage starts no later than the witnesses' time, which is absolute. |
| 500682, 500347 | The holder reached its standby but not the owner, and then crashed. | It starts at the earliest witness's time, up to the replica's age earlier. |
| 604644, 604172, 604610 | Packets waited in a stalled trunk, so neither the owner nor the delayed replica knew of them. | While a trunk is silent, the holder gives its standby a time that is earlier by the replica's age. |
| 505531 | A link's gap ended at the start of the round whose later probe returned. | It ends one probe interval later. |
| 412010342 | A holder without its lease leaves the route to the standby, which crashed with every server that had its counts. | The holder lists the time for which it did not prefer its own route. |

**Cost.** An outage is up to 600 ms longer beside a silent server. A holder that loses its lease lists an outage even if every packet is counted.

**Tests.** `OutageStartTest.*`, `OutageEndTest.*`, `UncountedLossTest.StandbyAndEveryServerCrash`.
