# `ledger remove-member` fails during an election

**Symptom.** The command ran 0.3 s after the member was killed, and failed with "the other members have no quorum: leader changed".
It was seen once, in the set-up of `removed_member_joins_restored_ledger` on a busy machine.

**Cause.** The killed member was the leader, and the command probed for a quorum only once.

**Fix.** It and `add-member` wait up to `--timeout` for a quorum, like every other command.
