# One foreign or damaged disk replaced the ledger

Found by a model that wrote none of the code.

**Symptom.** A new member with a trial's disk, or one changed bit in `supervisor.state`, made the healthy members
discard their data.

**Cause.** `is_disk_stale()` believed any one peer with a higher generation, which is only a clock reading. The file had
no checksum.

**Fix.** A member discards its data for another generation only on the word of a majority or of a running client.
Otherwise it waits in the state `conflict`. The state file has a CRC-32, and archives get unique names. One witness
still suffices against a rolled-back disk.

**Tests.** `tests/faults/ledger_members/foreign_disk_replaces_ledger.py`, `damaged_state_file_erases_ledger.py`,
`tests/setup/start_decision_test.cpp` and `member_disk_test.cpp`.

**Cost and limits.** One additional field; files without it still open. A foreign disk can block a restart until the
operator removes it.
