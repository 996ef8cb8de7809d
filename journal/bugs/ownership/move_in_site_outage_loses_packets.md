# A planned move lost the packets in flight to a site in a short outage

**Found by** a model that wrote none of the code, which simulated drains against each limit of the hold.

**Symptom.** All channels of a site failed for 2 to 3.5 s at the start of a drain, and up to 7 packets of four light sites were lost and counted. Without the drain, none was.

**Cause.** The move went on after 2 s without the site's receipts. Only the old term can repair those packets.

**Fix.** The owner releases the hold instead, unless the site has been silent for 4 s, for which its queue keeps packets. The next attempt waits for 1 s and always goes on, so it ends before a stopping
server gives up. Of 34 simulated outages, 15 lost packets before, and none does now.

**Cost.** Such a site's move ends after 4.5 s, not 2, and its cancellation delays the server's further moves by 1 s.

**Not fixed.**

- The hold's 32 MiB are 2 s of a site at 134 Mbit/s. The gateway could ask for a cancellation, but that is lossless only before the award, and a larger hold only moves the bound. I built neither.
- If the ledger stalls for over 1 s, the owner cancels, but the commit applies later and fences it. Two of 34 simulated stalls lost one packet that way.

**Tests.** `MaintenanceTest.MoveWaitsForTheEndOfASitesOutage` and `MaintenanceTest.SilentSiteDelaysADrainByUnderFiveSeconds`.
