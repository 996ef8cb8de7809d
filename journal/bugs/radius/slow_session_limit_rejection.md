# A slow rejection by the session limit hid a changed answer

**Found by** a model that wrote none of the code, in the fix of [session_limit_rejections.md](session_limit_rejections.md).

**Symptom.** With `Simultaneous-Use := 1` and `reject_delay = 3`, the session after a Disconnect kept the old rate.

**Cause.** The Start waited only if the rejection had arrived before the Stop was acknowledged.

**Fix.** It also waits if an Access-Request is pending then.

**Tests.** `AuthorizationTest.AsksAgainIfTheStopPrecedesTheRejectionOfASessionAtItsLimit`, `tests/faults/radius/slow_limit_rejection_hides_changed_answer.py`.

**Cost.** While no server answers Access-Requests, a Start that follows a Stop waits 5 s.
