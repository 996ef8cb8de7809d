# Grown accounts aborted every gateway

**Found by.** Two models that wrote none of the code: one by reading, and one on real processes.

**Symptom.** After three restores and about 40 drains, each gateway that took a shard with 510 consecutive subscribers failed `fits_in_batch`, for ever.

**Cause.** A key held the accounts of 512 identifiers, and a transaction holds 1 MiB. The limit of the rows covered only the current generation, and each restore
kept the previous one's rows for good. The final accounts of a restore, and the restore itself, wrote the same keys without a limit.

**Fix.**

- `split_large_chunks` halves a chunk of over 512 KiB until it fits, for all three writers. Each part has its own key, and the whole chunk's key stays.
  Moving accounts between existing keys was rejected: two transactions could leave an account in neither.
- A reader merges a chunk's keys before it takes the last session from an account. The older copy alone would make the current session start at 0.
- The earlier generations share one limit of 40 rows. Beyond it the oldest keep only their last term and tenure.

**Cost.** A split chunk leaves up to 1 MiB of older copies in the ledger. The new keys have numbers, so release 0.4.0 reads them.

**Limit.** A restore still adds under 200 bytes to an account with small counts, and a stream's record holds 65,535. Uniting generations would count a late copy twice. An account
therefore outlasts well over 100 restores, and not any number.

**Other sizes on a gateway's paths.** A position has at most 64 ranges, a subscriber 16 routed prefixes, a report 4,096 positions, and a record of counts 32 KiB and one account.
A shard's record has a bounded list of outages, and one earlier lease for each gateway.

**Tests.** `LargeAccountsTest`; `AccountTest.RestoreAddsUnder200Bytes`; `tests/faults/counters/account_growth_aborts_every_gateway.py`.
