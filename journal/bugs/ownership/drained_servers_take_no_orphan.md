# Drained servers never get the orphans of the last undrained one (open)

**Found by** a tester, a model that wrote none of the code. With anycast, two of three servers were drained and the third crashed. The sites had no
service and no answer for the whole 12 s.

**Cause, by reading.** A drained server bids for an orphan that finds no other owner, but it has withdrawn the published address, so no request reaches it.

No fix has been tried. The tester proposes a backup route while no undrained server is a member.

**Test.** `drained_servers_take_no_orphan` is expected to fail.
