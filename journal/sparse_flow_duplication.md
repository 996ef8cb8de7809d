# Duplicating sparse flows

A rule has replaced this option ([real_time_flows.md](real_time_flows.md)). Simulated with `link_bench calls` of eae0d1e: 200 bytes every 20 ms in both directions for 600 s, on channels of 12 and 25 ms.

## Problem

A lost packet of a call is noticed only when the next one arrives, and its repair takes another round trip.

## Options

| Loss | One-way delay p99 / p99.9 without, ms | With duplication | Datagrams per packet |
|---|---|---|---|
| 0.1% | 12 / 49 | 12 / 25 | 1.00, 2.00 |
| 1% | 36 / 56 | 12 / 25 | 1.02, 2.03 |
| 3% | 75 / 109 | 25 / 62 | 1.06, 2.09 |

## Choice

Off by default: at the loss rates of DSL it changes only the last thousandth of the packets, and it doubles the datagrams
that servers handle for calls. Turn on `duplicate_sparse_flows` at a site with about 1% of loss or more. A copy goes only to a
fast channel of the same policy, so it never adds load to a metered channel beside a normal one.
