# A delay floor for BBR

Measured on real processes with `bench/bonding.py --cases bbr bbr-4 --directions down --seeds 1`, one run each, on a busy
machine. The three fast channels (10, 25 and 40 ms) have a ceiling of 68.8 Mbit/s.

## Problem

BBR limits its window to twice the rate times the minimum round trip. It sees 20 ms when only the fastest channel is in use,
and 55 ms with all three, so it cannot fill them.

## Options

Packets of a TCP flow that has been heavy for 7 s stay queued for a minimum time. BBR renews its minimum after 10 s and then
finds the higher value.

| Floor, as a multiple of the 30 ms skew | One flow, Mbit/s | Four flows |
|---|---|---|
| None | 59.8 | 63.4 |
| 0.5 | 66.1 | 66.2 |
| 0.75 | 66.1 | 66.2 |
| 1 | 65.9 | 66.1 |
| 8, meant to fill the satellite too | 53.4 | 52.3 |

## Choice

Half the skew, the smallest value tried. It does not affect short transfers, other flows, or a CUBIC flow with a standing
queue. The floor of 240 ms was worse than none within a 60 s run, so BBR leaves the satellite unused and 85 Mbit/s is not
reached. The floor does not apply to BBR over QUIC.
