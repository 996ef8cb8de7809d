# With every site offline, `status` was healthy, and the page showed old and unmeasured values as current

**Cause.** "Active" meant that the ledger names an owner, which lasts for `idle_timeout_s`. No problem read the number of sites. The loss
of a channel was divided by at least 128 datagrams, so an idle one showed 0.0%. Without a layout, the page kept its former tiles.

**Fix.** Each worker lists its silent bundles once a second, and they are `disconnected` in every command. A query to the workers would be
cheaper at rest, but then a hung worker would make its server `unreachable` and hide the cause. `no_site_connected` needs a bundle that has had
a session, so that a new group is healthy. Only that problem and a missing ledger fail the command, because scripts poll `status` through
the other critical problems. A loss without enough samples is `null`.

**Tests.** `total_outage_looks_healthy`, `MonitoringTest.WebPageMarksOldAndUnmeasuredValues`.
