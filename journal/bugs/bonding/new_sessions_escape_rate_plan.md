# New sessions escape the rate plan

**Found by** a model that wrote none of the code.

**Symptom.** A site that started a session each second received 125% of its plan.

**Cause.** Each term had a new downstream limiter, which forgot the 250 ms that calls may run ahead. The upstream fair share's policer
and the budgets for the commits of data caps also began anew with each session.

**Fix.** A term passes `SendBudgets` on as a whole, and a bundle inherits the other two from its previous epoch at the same owner. The
script's site gets 98% of its plan.

**Cost.** None.

**Tests.** `SessionBudgetTest.NewSessionsKeepTheDebtOfTheRatePlan` and `tests/faults/bonding/new_sessions_escape_rate_plan.py`.
