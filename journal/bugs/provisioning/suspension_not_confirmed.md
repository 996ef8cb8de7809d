# A suspension reported success while the traffic continued

**Found by** a review of the fix in [suspension_without_gateway_ledger.md](suspension_without_gateway_ledger.md).

**Symptom.** While only the operator reached the ledger, `suspend`, `remove` and `--revoke` had exit status 0, and the site kept its service.

**Cause.** The commands returned after their commit, and every path from there to the owner began with a watch on the ledger.

**Fix.** If the committed record names a fenced owner, the command sends its epoch to the shard's holder, which applies it like the
watch and answers with its own epoch. Otherwise it sends the epoch to every server that has not left, and each must answer that it has no
earlier one and commits no award. One server's answer is not enough, because a replaced owner runs until the gateway fences it. Without
a confirmation in 3 s the command fails, and says that the change is stored. An address change and an import do the same. A site
without an owner needs no host, and a host of an earlier release confirms once it has read the ledger.

**Tests.** `Stackbondctl.FailsUnlessTheEndOfTheTrafficIsConfirmed`, the late message in `model/ownership.pml`, and in `tests/faults/`:
`suspension_ignored_while_hosts_lack_ledger.py`, `suspension_succeeds_without_confirmation.py`.

**Cost.** One query for each such command, and two optional fields in the management messages. The command fails if the holder and one server
are both down, although nothing may carry the traffic.
