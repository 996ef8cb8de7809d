# The end of a session lost the site's last queue drops

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** An agent with an upstream backlog was restarted. It reported its drops, and 1,760 of 2,500 packets were in no counter.

**Cause.** The owner sent a last checkpoint only if the downstream bytes had changed.

**Fix.** It sends one if any count has changed, as it does periodically.

**Tests.** `GatewayCountersTest.EndOfASessionWithoutDownstreamTrafficSavesTheSitesQueueDrops`,
`tests/faults/counters/agent_restart_loses_queue_drops.py`.
