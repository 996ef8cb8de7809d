# Surviving a flood of forged and replayed datagrams

## Problem

The only limits were the control thread's backlog and 4,000 handshakes a second, and both dropped real and forged joins
alike. The MAC of a join is keyed with the group's public key, so any subscriber can forge one that costs an X25519
operation, and a recorded one needs no key at all.

## Options

| Option | Verdict |
|---|---|
| A limit per source address | Not built alone. Sources are spoofed, and cellular sites share addresses. |
| A MAC key per subscriber, and a limit per bundle | Not built. It needs a new secret in every site's configuration and does not stop replays. |
| A cookie for every join | Not built. Two geostationary round trips exceed the 1 s limit. |
| A cookie only above a rate that dial storms do not reach, then a limit per source | Chosen, as in WireGuard. The cookie fits into header fields that joins did not use. |

## Steps

All runs are `lab/scenarios/flood.toml` on real processes. The 32-core machine had a load average of 33 to 107, which
matters more than several of the changes, so compare only rows with a similar load.

| Version | Scale | Load | Flood per second | Delivery down | Joins over 1 s | Refused | Memory (MiB) |
|---|---|---|---|---|---|---|---|
| No flood mode | 1 | 70 | 200,000 | 96.8% | 30 | 534 | 77 to 114 |
| A cookie for every request | 0.3 | 77 | 133,000 (invalid) | 99.94% | 11 | 15 | 61 to 66 |
| At most 30,000 cookies a second | 0.3 | 92 | 187,000 (invalid) | 99.95% | 0 | 14 | 58 to 68 |
| The same | 1 | 68 | 200,000 | 99.97% | 45 | 49 | 75 to 85 |
| The same, twice | 1 | about 100 | 170,000 (invalid) | 83%, 96% | 160 in the first | 1,023, 4,007 | 73 to 91 in the first |
| Cookies and announcements only for a repeat | 1 | 73, 75, 84 | 200,000 | 99.96%, 99.98%, 98.6% | 25, 3, 68 | 70, 29, 356 | 73 to 91 |
| The same | 0.3 | 67, 72, 107 | 200,000 | 99.96% or more | 0, 2, 19 | 13, 20, 40 | 59 to 68 in the first two |
| The same | 1 | 55, 45, 33 | 200,000 | 99.95% or more | 1, 0, 0 | 17, 11, 0 | 73 to 85 |

- **Wrong guess: the HMAC is the cost.** libsodium took 9% of the flooded server's time, and sending 47%. A reply costs more
  than everything else that is done for a bad datagram. Answering only what a source repeats cut the cookies from 538,000
  to 110,000 per run at a similar load, and sending to 25%. It costs a real join 50 ms. An attacker can send everything twice, and then meets
  the cap.
- **The rest is scheduling.** In the run with 68 late joins the worker ran for 7.7 s and waited for a CPU for 4.2 s.
- **A direct-mapped table of recent joins failed the dial storm test** after 1.4 s: two colliding requests evict each other
  at every repeat and count as new each time. Two generations of exact sets replaced it. In the simulator, the per-server
  rate of `fast_dial.toml` (3 servers, scale 0.125) then caused no cookie and no drop in 35,062 joins.
- **A forged join got a real one refused.** The ingress server tracked joins by bundle and channel, so the real request
  inherited the forged one's timeout. The request identifier is now part of the key.

## Replays and the ledger

Five or more recorded requests of one site, replayed in turn, displaced each other from the four pending sessions, at one
commit per datagram. Keeping displaced requests in the ledger would lock out a real agent whose acceptance was lost, so the
owner blocks them in memory for a minute or two. In virtual time, 20 requests replayed 10 times cost 20 commits.

A replay can still give an idle bundle an owner. Dropping the request of the stored session would avoid that, and would
strand an agent that never received its acceptance.

## Fuzzing

Each of the 11 targets ran for 10 minutes under ASan and UBSan, with 0.4 to 6.6 million inputs. They found no defect in the
product, and one in the test network, which could not route a reply to a made-up port. A second, instrumented build would
cost CI minutes, so its short run links libFuzzer to the ordinary objects. libFuzzer exits without a coverage counter, so that
run has one per input size.

## Runs of release 0.2.0

`lab/scenarios/flood.toml` sends 200,000 datagrams per second for 25 s at the one worker that owns every bundle, while
sites dial. It has equal shares of eight kinds: random bytes, forged data, stale data, joins with a wrong and with a valid
MAC, forged confirmations, replayed data and replayed joins. Half have a spoofed source.

```sh
sudo build/release/bin/stackbond-lab run lab/scenarios/flood.toml --report flood.json
```

These are three consecutive runs on real processes, with 1,700 sites and 300 Mbit/s, on an idle 8-core AMD EPYC virtual
machine. None has a violation.

| Seed | Delivery down, up | Longest of about 6,760 joins | Server memory, first and last second |
|---|---|---|---|
| 941 | 99.97%, 100.00% | 908 ms | 73, 82 MiB |
| 942 | 99.96%, 100.00% | 642 ms | 74, 79 MiB |
| 943 | 99.97%, 100.00% | 948 ms | 76, 82 MiB |

The memory rises while 500 more sites join. On a 32-core machine at load averages of 73 to 84, up to 68 joins were
late and delivery fell to 98.6%: once a worker is short of CPU, the kernel drops real and bad datagrams alike.
