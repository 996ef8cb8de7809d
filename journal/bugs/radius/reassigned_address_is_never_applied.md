# An address that RADIUS has reassigned is never applied (open)

Found by a model that wrote none of the code, with FreeRADIUS's `sqlippool`.

**Symptom.** An answer names the address of a subscriber that RADIUS has rejected, or two answers exchange their subscribers' addresses. The answer's address, its higher rate and its
resumption never apply. `radius errors` lists the conflict, and `subscriber set --address` for the holder ends it after the quarantine.

**Cause.** A subscriber keeps its address whatever RADIUS has said since, and an answer with any conflict raises no service.

**Not fixed.** Two fixes were considered, and neither was built.
- To apply the rest of the answer contradicts the promise that an unusable value never raises the service, which `AuthorizationTest.AnAnswerThatIsNotUnderstoodOnlyLowersTheRate` checks for this very conflict.
- To move the holder needs a record of the address that its own answer has named, which is not stored after a conflict. For a rejected holder it would also let a mistyped account take
  the fixed address of a customer who is only late with a payment. That record, and a move only on its evidence, is the next thing to try.

**Tests.** `Faults.closed_account_blocks_radius_pool_address` and `Faults.exchanged_radius_addresses_never_apply` are expected to fail.
