# The lab lost restarted servers after a change of the group key

**Found by** a review of the users of the group key.

**Symptom.** After a key change in a running lab, a crashed server never returned to the load balancer's rotation.

**Cause.** The health probe used the key of the lab's start.

**Fix.** Each query reads the key file.

**Test.** `tests/faults/keys/lab_keeps_old_group_key.py`.
