# After a restore, the event feed is sorted by name

**Found by** a model that wrote none of the code.

**Symptom.** `/v1/events` had 21 inversions in 303 events.

**Cause.** The feed sorts by revision, and a restore writes the audit log in the order of its keys.

**Fix.** The feed orders the records up to the lineage's revision by their time. Sorting in the restore would need the whole log in memory. Two records
from different hosts that are closer than their clocks' offset can change places.

**Test.** `tests/faults/restore/api_ends_after_restore.py`.
