# A redial storm on busy workers never ends

**Found by** a model that wrote none of the code.

**Symptom.** Three workers shared a quarter of a CPU, and 1,125 of 1,500 sites redialled within 1 s. 30 s later a fifth of the traffic
arrived, sites had no session, and a server's memory still grew.

**Cause.** Each request causes one reply, which the worker sends as a command of the control thread. It read up to 2,048 requests per
iteration but only 128 commands, from a queue without a bound. Once that was over 4 s long, every reply reached a closed port, and
installations waited behind them. An agent with a pending session confirmed it ten times a second on each channel, for good.

**Fix.** A worker handles every waiting command in each iteration. A reply is dropped behind 4,096 commands or after 1 s, and a request
after 3 s. An agent's confirmations and their ports slow down to a sixth. After five `timeout` refusals, its joins repeat every 250 ms
from their start, and take 3 ports instead of 9 in 600 ms.

That ended the storm, but the sites' searches then kept the workers late for another 20 s or more. [late_workers.md](../../late_workers.md) has that part.

**Rejected.** Counting the commands in the worker's admission would drop requests that the control thread can refuse explicitly. The
ports of a first join stay as they are, because they keep the limit of 1 s while a server is dead.

**Cost.** A session that has been pending for 6 s finds another server within 1.5 s instead of 250 ms.

**Tests.** `ReplyBacklogTest`, `RegressionTest.AgentBacksOffWhileItsSessionStaysPending`,
`RegressionTest.AgentTakesFewPortsWhileABusyGroupRefusesIt` and `tests/faults/ownership/redial_storm_on_busy_workers_never_ends.py`.
