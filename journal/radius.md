# RADIUS

## Problem

An ISP provisions and bills through RADIUS, and stackbond had only CSV files and lifetime totals. A classic access server
asks RADIUS during each login. 30,000 sites that redial in 20 s would then depend on it within the 1 s join limit.

## Where it runs

| Option | Verdict |
|---|---|
| The owner asks during the join, with a cache | Not built. 24 servers need the secret, and a join waits for a timeout or for nothing. |
| Each gateway sends accounting for its shards | Not built. A takeover would have to carry unacknowledged records, and it adds work to packet threads. |
| A service that follows the ledger | Chosen. Servers and gateways did not change. The price is that a rejected site has service until the answer is applied. |

## The library

| Option | Verdict |
|---|---|
| radcli 1.2.11 | Its interface has only blocking requests, and nothing to decode a CoA request or to require a Message-Authenticator. |
| libkrad 1.20 | It has a codec, but no Message-Authenticator. |
| libfreeradius-radius 3.2.1 (LGPL), the library of `radclient` | Chosen. It has a codec for both directions and every vendor's dictionary. |

Its header uses C++ keywords, and includes a file that Debian does not ship. Wrong guess: that it signs what it verifies. It
computes the Message-Authenticator of a CoA-ACK over zeros, and rejects the result itself. An HMAC in Python showed which side
was wrong, and the codec now signs responses with the library's HMAC.

## Totals that never fall or double

A gateway's totals can fall for a moment after a takeover. The service's own leader can also fail between sending and
remembering. So each subscriber has one ledger record with the usage that is already assigned and the unacknowledged sessions.
It is written by compare-and-swap before anything is sent. That costs one write per interim record, 67 per second for 40,000
sites at the default interval. Writing only at Start and Stop would be cheaper, but a successor could then report less.

Three further ways to bill twice were found by reasoning, before any test:

- FreeRADIUS hashes the NAS address into its session key, so every instance sends the same one.
- It can derive that key from `Class`, so a session keeps the value that it began with.
- A restored record reopens a session whose successor was billed already. A restore therefore deletes the records.

## Usage by period

The ledger could have kept a reading per hour, but that is about 1 MB for 40,000 subscribers, or 10 GB over the retention.
Prometheus's samples are not exact, and are optional. Daily snapshots, thinned to monthly ones after 62 days, take about 75 MB.
These sizes are estimates.

## Measurements

One run each, on real processes of a development build on an idle 32-vCPU AMD EPYC.

`bench/radius_accounting.py bench/radius_accounting.toml --seed 1801` has 40,000 sites. An owner crashes, then a gateway, the
service's leader, and an owner and a gateway together. FreeRADIUS then had 99,349 records with 8,261,139,972 bytes, equal to
`subscriber usage` for every subscriber. No figure fell, and the checker passed.

`bench/radius_accounting.py ../shared/scenarios/redial_storm.toml --stop-server --fault-time-s 45 --seed 1802
--traffic-scale 0.05 --max-interactive-pps 100000` kills FreeRADIUS before the storm. It passed, with a longest join of 970 ms.

A first run left out `max_requests`, whose built-in default is far below Debian's 16,384. FreeRADIUS then dropped most requests
and took about 50 records per second, so the totals did not catch up within the run.

A second full-size run, with `--seed 1803`, failed: 606 subscribers still lagged after one pass of the new leader, and 54 when
the run ended. None had too many bytes. The pattern fits sessions whose Start was sent late. A Start has no figures, and the
first Interim-Update waited for the next pass. It now follows the Start at once. With that change the seed passed at
`--scale 0.25` on a busy machine, and was not repeated at full size. In that run the gateways' totals were once 64 bytes below
the accounted ones, just after an owner and a gateway had crashed together.
