# A late idle release dropped a bundle with traffic

**Found by** a model that wrote none of the code. The ledger paused just before a site's idle timeout, and the site returned first. When the
ledger continued, 156 of 1,601 packets were lost.

**Cause.** The owner kept serving while its release was in flight. A commit cannot be cancelled, and the gateway fences as soon as it applies.

**Fix.** The owner first commits the unchanged record. After that succeeds, the worker drops the bundle if it is still idle, and only then is the
release committed. A site that returns in a ledger outage keeps its owner. If the ledger fails between the two commits, the site waits like
that of any released bundle. Taking the bundle back after the release would have lost the packets of one commit time.

**Cost.** A second commit for each idle release.

**Tests.** The `Releasing` transcripts, `tests/faults/ownership/late_idle_release_drops_live_bundle.py`.
