# `enrol` timed out behind a strict reverse-path filter

**Found by** a model that wrote none of the code.

**Symptom.** With `rp_filter = 1` and a dead first uplink, `enrol` got no answer, although the agent joined through the second.

**Cause.** The command installed no policy routing, so the kernel dropped the replies on every uplink but that of the best default route.

**Fix.** It installs the agent's policy routing while it runs, in tables that no agent can use, and removes it on SIGINT and SIGTERM too.

**Test.** `tests/faults/agent_host/enrol_fails_with_strict_rp_filter.py`.
