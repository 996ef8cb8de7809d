# A second restore prefers a gateway's outdated address

**Found by** a review of the [origins](second_restore_with_running_servers_ignores_newer_backup.md).

**Symptom.** An old backup was restored. The newest one was restored while only the gateway ran, and its address change was missing.

**Cause.** A gateway exports no origin, so without a server's or a member's copy its address counts as a change after the first restore.

**Fix.** A notice has the origins of the bindings, and `NoticeReader` keeps and exports them.

**Cost.** About 40 bytes in the notice of each restored subscriber, and about 100 in the memory of its holder and its standby.

**Limits.** A gateway of 15c68c6 exports no origins, and a server of 15c68c6 omits them from its notices.

**Tests.** `SecondRestoreTest.OrdersAGatewaysBindingsByTheOriginsInItsNotices`; `tests/faults/restore/second_restore_prefers_address_of_gateway.py`.
