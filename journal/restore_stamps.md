# A restore merges by stamps

Supersedes the merge in [ledger_recovery.md](ledger_recovery.md), and the fixes in `bugs/restore/` that rank copies.

## Problem

The restore had 44 of 330 bugs, 11 of them from earlier fixes, and five were open: it revived a revoked key in two ways,
reused ids, replaced a pool and lost usage. No writer recorded when it had set a value. The restore guessed that from the copy's
epoch and revision, from digests of restored values, from a ranking of sources, and from absent keys, in about 20 passes whose
order mattered.

## What a stamp is

| Option | Verdict |
|---|---|
| The record's epoch and a change count | Not built. Epochs of different records do not compare, so two claims of one address would need another rule. A restore with survivors adds 1,000, so a restore without them seconds later can yield a lower epoch. |
| The wall clock | Not built. A wrong clock would revive a key. |
| The ledger's generation, and its revision when the writer had read the record | Chosen. It orders all commands of all records. It costs a command one more round trip, and a record about 17 bytes for each distinct stamp. |

A setting of the group needs no stamp in its value. It has a key of its own, so etcd's revision of that key is the fact. Only
two things were missing: a deletion writes a tombstone, and a restore stores the stamps of the keys that it has rewritten in
the lineage record, which every process watches. Servers and gateways register as before. Pools are merged by prefix and
numbered again, and the lineage has the last id.

A site's use of a token or of a rotated key takes the stamp of the command that it completes, plus its epoch. With a stamp
of its own, a router that dials after the restore of an outdated backup would outrank the revocation in the newer one. A
CoA stamps nothing.

Notices now also carry the removal, the suspension and a used token. That replaced three guesses: a missing address meant a
removal, a later epoch meant a resumption, and traffic meant an enrolment.

## What is still inferred

- A gateway without the ledger can learn an address from an owner's claim, which has no stamp. It ranks just above what the other
  copies show.
- Values that 0.3.0 wrote have no stamp. `legacy_stamps.cpp` gives them that release's rank when a restore reads them, below every
  real stamp. That rank is the copy's, not the value's, so at first a token from before the upgrade that was used between two restores
  became unused again. Such a use now also outranks every copy that still has that token, or that rotation.
- Without a survivor, the ids and epochs skip by the clock.

## Tests

`RandomRestoreTest` runs the real commands on a ledger in memory, takes backups and partial copies of members, servers and gateways,
and restores up to four times. Its model knows the true order of all changes and reads no stamp. Each restore also runs with its
copies shuffled.

The first 300 seeds passed at once, and that was misleading. Three of the next four ranges failed within 500 seeds: a removal in one
history and a later routed prefix in another left a removed subscriber with that prefix, because `mark_removed` took a
missing address for a finished removal. After that fix, 60,000 new seeds from 910000000 passed, at about 5 ms each, and 50,000 from 920000000 on the final code.
