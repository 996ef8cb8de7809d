# A rollback cut a site off for good

**Found by** a model that wrote none of the code. Version 1 of a profile disabled wan0, and version 2 enabled it and disabled wan1. wan1 ended, and wan0
worked 70 s later. The site had no service, even after a reboot.

**Cause.** The agent forgot a rolled-back profile, and never asked whether the former settings gave service. A reboot during a trial lost the profile
in the same way.

**Fix.** It stores the received profile, and [searches](../../profile_search.md) while it has no service. The profile's file gains the table `received`, which
release 0.4.0 ignores.

**Tests.** `ManagedRouterTest`, `ProfileTrackerTest.DialsOnTheChannelsOfARolledBackProfileWhileItHasNoService`, `tests/faults/management/rollback_cuts_off_site.py`.
