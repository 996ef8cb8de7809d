# A restore leaves the last packets of an owner without the ledger unbilled

**Found by** a trial of the limit in [restore_drops_last_seconds_of_usage.md](restore_drops_last_seconds_of_usage.md).

**Symptom.** At 0.5 Mbit/s, `down_bytes` lacked three packets that the site had received, which is about 50 ms of traffic.

**Likely cause.** The gateway stops its threads before it stores its accounts. The owner sends from its queue until its trunk closes.

**Fix.** None was tried. The gateway could close its side of the trunks, and read the owners' last checkpoints before it stores the accounts.

**Test.** `tests/faults/restore_leaves_cut_off_owner_unbilled.py` is expected to fail, unless the gateway exits between two packets.
