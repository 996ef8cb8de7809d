# The routers did not filter the ports of an added host

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** With a plan without `private_prefixes`, a host that was added by the manual had its private ports open from
beyond the routers.

**Cause.** The routers' filter then lists single addresses. `init` wrote a new one, but the procedure installed only `bird.conf`.

**Fix.** The procedure loads `filter.nft`, which replaces the table atomically, before the host starts. A filter that covers future
hosts is not possible without `private_prefixes`: the plan has no netmask, and a guessed one would admit foreign neighbours.

**Tests.** `tests/faults/daemon/added_host_is_not_filtered.py`. `tests/installation/gateway_test.py` runs the procedure under traffic.
