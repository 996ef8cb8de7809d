# Billing the payloads that never get a sequence number

Supersedes the second limit of `bugs/bonding/payloads_escape_rate_plan.md`.

## Problem

A slow channel carries a packet before it has a sequence number, and it was billed only with that number. A scripted site without a rate plan read
13.4 MB and was billed 2.7 MB. The owner cannot tell such a site from an honest one, so it must bill both. The condition was that an honest site's bill
rises by under 1%.

## Measurements

Dropped payloads as a share of the delivered bytes. Simulated in `LinkPair`: 2 Mbit/s at 10 ms and 30 Mbit/s at 300 ms, 120 s, packets of 1,500 bytes.

| Load | No plan | Plan of 10 Mbit/s |
|---|---|---|
| 1 TCP flow | 0.004% | 0.02% |
| 4 TCP flows | 0.02% | 0.09% |
| 32 TCP flows | 0.41% | 1.24% |
| UDP at 12 Mbit/s | 0 | 0.77% |
| UDP at 40 Mbit/s | 0.29% | 0 |
| UDP at 80 Mbit/s | 0.31% | 0 |

## Options

| Option | Verdict |
|---|---|
| Bill every dropped payload | 1.24% in the worst case, which misses the condition. |
| Lower the plan's budget for such drops from 1/32 to 1/128 | Not built. That site would lose its slow channel part of the time. |
| Bill them only without a plan | Not built. A very high plan would then allow almost any amount. |
| Bill what exceeds 0.5% of the term's numbered bytes | Chosen. The worst case is 0.74%, and ten of the twelve loads pay nothing more. |

The scripted site now reads 15.14 MB and is billed 15.13 MB (real processes). The credit of 8 MiB per owner is gone, so a site without a plan never loses its
slow channels. Payloads that end with a term are billed too. Those that a planned move returns are not, because the next owner bills them.
