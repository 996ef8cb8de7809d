# A gateway that had stopped serving waited 10 s to exit

**Found by.** CI, in which the upgrade from 15c68c6 stalled for 12.17 s, and two models that wrote none of the code.

**Symptom.** Two gateways got SIGTERM 2 s apart, and the sites stalled for 10.1 s. An overloaded gateway without a standby stalled them for 11 s.

**Cause.** The exit needed saved accounts and an empty core port, and only the shutdown's timeout bounded that. A forwarder's packets, or the kernel's
drops, changed the accounts for ever. The process also went on renewing its leases and answering offers, so nobody replaced it. The servers then spent
5 s on drains that had no gateway, or no peer that was not stopping.

**Fix.**

- A thread that has stopped serving requests no lease, answers no gateway, takes no shard and changes no voter. It waits 750 ms for its accounts, which
  the kernel's drops no longer change, and 500 ms for a full core port.
- That wait restarts in two cases, because counts come before time: the ledger has taken a further chunk for the first time, or the host reaches
  none of the group's servers, so that its next process could not serve either.
- A stopping forwarder does not wait for a silent holder that it cannot replace.
- A stopping server reads its peers' bids. It leaves at once if all are stopping, or 1 s after the last holder was reachable, and waits for no bundle if no peer has a slot.

**Result.** The staggered stop stalls for 2.6 s (real processes, a busy machine).

**Cost.** A server that stops while every shard lacks a holder for over 1 s leaves its bundles as orphans.

**Tests.** `GatewayShutdownTest`; `MaintenanceTest.Shutdown*` and `ServersThatShutDownTogetherDoNotWaitForEachOther`;
`tests/faults/shard_roles/staggered_stop_prolongs_upgrade.py` and `overloaded_gateway_stops_serving_before_exit.py`. Two tests expected the old wait, and changed: `ShutdownWaitsUntilTheCorePortIsEmpty` looks
within the 500 ms, and `StoppingGatewayDoesNotHandOverIncompleteCounters` expects a takeover from the ledger where the stopped gateway kept the shard.
