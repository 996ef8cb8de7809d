# The routers fence a removed gateway

Supersedes `bugs/shard_roles/removed_gateway_writes_again.md`.

## Problem

`gateway remove` lets a successor serve without the votes of the old lease. The command checked only that one query got no answer, and
the successor assumed that the lease had ended at its commit. A gateway that was cut off with enough voters kept writing beside it
(`removed_gateway_writes_in_partition`).

## Options

| Option | Verdict |
|---|---|
| Ask the operator to be sure | That was the manual. It is no fence. |
| Refuse the removal without a quorum of the lease | A lost rack would strand its shards for good. |
| A lease from the ledger | Traffic would depend on the ledger. |
| Use the routers, which both gateways must reach to do harm | Chosen. |

A holder writes only within 3 s of a probe of the shard that a router has returned to it, or of a read of its record. After those 3 s
only the record helps. The successor announces backup routes, and serves once every router has returned its probes for 4 s.
`model/shard_removal.pml` has 7,420 states. It finds a violation without the longer proof, with one router's proof, if a probe renews an
expired confirmation, and if a pause stops the holder's count.

I expected the model to fail too if the successor announces preferred routes. It does not: the successor would take the routes, and the old
holder would expire. The backup route is for availability. It leaves the traffic with a gateway that still works, so the command can refuse.

The confirmation made the read after a pause of an only voter unnecessary, so that is deleted. Its cost is that a holder without the ledger
stops after 3 s without probes, or after a pause of 3 s.

A dead router blocks the proof. `--stopped` stores the operator's statement in the shards' records, where the next holder deletes it.

## The takeover number

The MED follows a number that rises with each tenure. A restore of an old backup without survivors cannot know the latest, so each holder
takes at least the seconds since 2026. A fixed jump at each restore would repeat itself in a second restore of the same backup.
