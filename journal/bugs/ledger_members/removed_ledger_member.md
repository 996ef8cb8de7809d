# A removed member added itself again

Found by a model that wrote none of the code.

**Symptom.** A replaced host booted once, and etcd had four members while `ledger status` showed three.

**Cause.** `try_rejoin()` took the exits of a removed member for damage.

**Fix.** `ledger remove-member` records the removal in the ledger, and the member stays in the state `removed` until
`ledger add-member`. `ledger status` warns of members that the configuration lacks.

**Tests.** `tests/faults/ledger_members/replaced_member_returns.py removed_member_rejoins`.

**Cost and limits.** Reusing a removed member's address needs one more command.
