# A suspension did nothing while the gateway lacked the ledger

**Found by** a model that wrote none of the code, with `tests/faults/provisioning/suspension_ignored_while_gateway_lacks_ledger.py`.

**Symptom.** With the ledger's port blocked at one gateway, `suspend`, `remove` and `--revoke` succeeded, and the three sites still
had service 79 s later.

**Cause.** These commands raise the epoch, and only the gateway's watch enforced that. Nobody told the owner. An address change and a
RADIUS Disconnect had the same defect.

**Fix.** The record names the fenced owner, and both coordinators tell it, directly and through a relay in turn, nine times in 102 s.
The owner compares the epochs, so a late notice cannot end a later ownership. Taking the owner from the previous record in the
coordinator's cache would need no field, but would lose the notice when a coordinator loads the partition after the change.

**Not possible.** An owner and a gateway that hear neither the ledger nor any coordinator see a ledger outage, in which traffic must
continue, unless [the command tells them](suspension_not_confirmed.md). The address is safe then too: its quarantine starts only when the gateway has applied the fence.

**Test.** `SubscriberLifeCycle.SuspensionStopsTrafficThatTheGatewayDoesNotFence`, the script, and an operator's fence in `model/ownership.pml`.

**Cost.** One optional field in the record and one in a control message. A server of the previous release takes the notice for a
plain change, fails its commit, and drops the bundle as well.
