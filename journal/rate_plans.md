# Changing a connected subscriber, and rate plans

## How the owner learns of a change

Only coordinators and gateways watch a bundle's record. None of the rejected options was built.

| Option | Verdict |
|---|---|
| Raise the epoch, so that the next owner reads the record | An import that changes every plan would orphan 40,000 bundles and lose their queued downstream packets. Used only where the session must stop: suspension, removal, a new address, a revoked key. |
| Each owner watches its bundles | 1,700 watches per server that change with every auction. |
| The gateway forwards the plan on the trunk | Reliable, but keys are needed on the control thread, and before a claim exists. |
| A flag in the record, and the coordinator reminds the owner until a commit clears it | Chosen. It needs no acknowledgement or retry state that a coordinator could lose. |

It costs the owner two transactions per change, of which the first fails and returns the record. Each coordinator sends at
most 250 reminders a second.

## Where the rate is enforced

Downstream, the limit gates the step that numbers packets. The excess thus waits in the flow queue, which already has fair
queueing and delay control. A shaper in front of the link would have needed a second queue and its own drop accounting.

Upstream, only the owner can be trusted. Delaying acknowledgements would fill the agent's window, which is behind its fair
queue, so the owner polices. The burst is 250 ms because reassembly releases that much at once after a repair. Telling the
agent its rate, so that it shapes and calls lose nothing, would be the next step; it needs a new frame.

| Measured | Down | Up |
|---|---|---|
| Real processes, one TCP flow each way over 8 s, plans of 6 and 4 Mbit/s | 5.966 | 3.985 |
| Virtual time, 8 Mbit/s offered without congestion control, plans of 4 and 2 Mbit/s | Within 1% | Within 1% |

## Key rotation

A new session for the new key would restart the sequence numbers and drop what is queued. The session's secret does not
depend on the static key once it exists, so the agent instead sends the resumption request that it already has for outages,
under the new key. That proves that the holder of the new key has the session, and the owner retires the old key in one
commit. A thief's session under the old key is displaced by the same request.
