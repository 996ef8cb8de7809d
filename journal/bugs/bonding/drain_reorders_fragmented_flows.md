# A drain reordered fragmented datagrams of several flows from one host

**Found by** a model that wrote none of the code, in 3 of 3 runs with four flows and a queue at the owner.

**Cause.** A move returns the queue flow by flow, and a flow can begin with the rest of a datagram. `FlowClassifier` gave such a fragment to the
latest fragmented flow between the same addresses, where it waited behind that flow's backlog.

**Fix.** The queue guesses a flow only after it has used up its 64 urgent fragments of the second. Until then such a fragment goes first.

**Tests.** `FlowQueueTest.DoesNotQueueTheRestOfADatagramBehindAnotherFragmentedFlow`, `tests/faults/core_routes/drain_reorders_fragmented_flows.py`.
