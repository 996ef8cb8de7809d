# A UDP flow with fragmented datagrams was reordered

**Found by** a model that wrote none of the code. A small datagram overtook the fragmented ones before it in 250 of 250 bursts, in both
directions and both families, with no fault.

**Cause.** `identify_flow` hashed a fragment without its ports, and an IPv6 packet by its first extension header. One flow had two queues.

**Fix.** It skips extension headers and reads the ports of a first fragment. `FlowClassifier` remembers the latest first fragments, and gives
later fragments their flow, in the agent, the owner and the gateway's trunk queues. A fragment whose first one is unknown, as after a move, is
sent first, up to 64 a second.

**Cost.** The gateway reads two more header bytes of each downstream packet. A bundle that carries fragments uses 768 bytes more.

**Tests.** `FlowClassifierTest`, `FlowQueueTest.KeepsTheOrderOfAFlowWithFragmentedDatagrams`, `tests/faults/bonding/fragmented_datagrams_reorder_flow.py`.
