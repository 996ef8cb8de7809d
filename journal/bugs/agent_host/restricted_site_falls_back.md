# A restricted site fell back, and had the whole Internet

**Found by** a model that wrote none of the code. Its modems dropped port 4700 under an outage policy.

**Cause.** The agent was never told of a restriction.

**Fix.** The owner sends a restricted site the policy `never`, which agents of every release store.

**Cost.** A site that is unrestricted while it is offline does not fall back until it has joined again.

**Tests.** `RestrictedSiteTest.GetsTheOutagePolicyNever`, `tests/faults/management/restricted_site_falls_back.py`.
