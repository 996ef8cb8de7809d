# The guide's FreeRADIUS did not sign early rejections

Found by a model that wrote none of the code.

**Symptom.** `joe@cedarlink` had no account and was never suspended.

**Cause.** `filter_username` rejects before the `DEFAULT` entry adds the Message-Authenticator. The guide named the remedy, but its commands lacked it.

**Fix.** The commands of step 1 sign every rejection, and the fault tests run the guide's own command. The client still discards unsigned
answers: whoever can forge one (CVE-2024-3596) could otherwise suspend subscribers. An existing server needs the command too.

**Test.** `tests/faults/radius/early_reject_never_suspends.py`.
