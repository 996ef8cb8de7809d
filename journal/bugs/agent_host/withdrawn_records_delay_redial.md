# Redials tried every withdrawn DNS record

**Found by** a model that wrote none of the code. It is a regression of eb89d02.

**Symptom.** 24 records were replaced by one, and turned off 35 s later. The site stalled for 17 s or more.

**Cause.** The new answer stayed unconfirmed while the channel worked with a former address, so all former addresses stayed.

**Fix.** An answer without a working address keeps only the working addresses of each family that has one.

**Cost.** After each wrong answer, the other addresses are missing for the 3 s until the uplinks are queried.

**Test.** `tests/faults/agent_host/withdrawn_records_delay_service.py withdrawn_records_delay_redial`. It is a long script, and the fix has no unit test.
