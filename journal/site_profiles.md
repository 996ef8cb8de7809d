# Profiles travel as documents inside the session

## Problem

Every change to a router needed a login there, and no output had a site's upstream capacity or loss. A trial as an operator
(by a model that wrote none of the code) called the product undeployable for that. Data caps, delegated prefixes and speed tests need
the same path, so it had to be general.

## Transport

| Option | Verdict |
|---|---|
| Extend the attachment, which carries the outage policy | Not built. Release 0.3.0 treats a value above 328 bytes as malformed, and tells its fields apart by the value's length. |
| IP packets through the bundle, to a service of the group | Not built. They would need an address, a port in the firewall and a second authentication, and would count as the subscriber's traffic. |
| One document in each direction, in parts behind a padding marker | Chosen. The link's receipts confirm each part, so it needs no acknowledgement frame and no timer of its own. |

One part is in flight at a time. That is slow only for the largest profile on a geostationary site: 9 parts of 0.8 s. A document is the
whole state, so a new version simply replaces one in transfer, and a new owner needs no history.

The agent speaks first. Its status has the digest of the profile that it has, and the owner answers only if that differs. A failover
therefore sends no profile, and an old agent is sent nothing. The first design pushed the settings in every term.

The digest identifies a profile, and no order decides between two. With version numbers, a restore of an old backup would leave routers that
refuse the ledger's profile for ever. The cost is that an owner whose watch lags can hand out the former version until it catches up.

The profile travels as the operator's TOML. The agent has the parser anyway, and the commands check it with the agent's own function. An
older agent names the key that it lacks. Protocol Buffers would have added about a megabyte (estimated) to the static agent.

## What is in the ledger

A profile is one key under `group/`, which every server already watches and every restore already merges by stamps. A change is thus one
commit for any number of sites. The assignment and the labels are two further stamped settings of the subscriber. `profile status` asks the
owners, so a rollout writes nothing, and an offline site has no state but `offline`.

A removal closes the profile before it searches for subscribers, and an assignment is conditional on the profile's revision. A marker key that
every assignment writes would be simpler, but writes of one key cannot share a batch, so an import would commit row by row.

## Channels merge

A profile's `[[channels]]` could replace the router's list or change it. With a replacement, the profile that only caps `wan1` would drop a site's
DSL line. Merging also keeps the channels' indexes, so their sockets and measurements stay. A profile that names only a missing interface then ends no
service, and would count as applied. It is rolled back because none of its channels works.

## Rollback

A profile is proven when the owner has confirmed the status that the agent sent after applying it. That shows both directions, and takes one round
trip. A rule of "60 s with service" would roll back good profiles after unrelated outages. The trial is not stored, so a customer's power cycle ends
a bad profile too.

Simulated seed 2002004776 delivered a profile just before an outage of 62 s, and the site rolled it back for good. A rollback helps only if the profile has changed
an interface, a gateway, `enabled`, a cap with `"off"`, the routes or the LAN's interface, so any other profile now stays on trial. Trying a rolled-back profile again
when the former settings also fail was rejected: a slow recovery would repeat a bad profile's outage.

## Results

All were measured once, on a busy machine.

| Run | Time | Result |
|---|---|---|
| Real agents under traffic (`profile_change_interrupts_service`) | Real | A profile applies in 0.09 to 0.34 s, and none of 12,355 packets is lost. |
| `bench/profile_rollout.py`: 24 real servers and 40,000 emulated sites, while 4,000 more dial | Dilated by 10, on 3 CPUs | The import's assignment takes 18.9 s, and a change 2.4 s. No packet is lost, and no join is late (at most 907 ms). |
| The same | Dilated by 5 | Invalid. The 3 CPUs were saturated, and joins were late before the rollout. |
| `simulated_rollout redial_storm.toml --at 45 60`: 30,000 of 40,000 sites lose their power at 55 s | Simulated | The assignment reaches 3,400 sites a second until then. The change reaches all in 19.9 s, as fast as they dial. No join is late. |

The random plans draw profiles from a stream of their own, in a quarter of the seeds. They found that each change of keys showed a site as `pending` for a round trip.
