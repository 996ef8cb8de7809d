# When a metered channel starts

"Simulated" is `link_bench metered`, in which the widest channel of each random set is metered. "Real" is real processes on a busy machine.

## Problem

It started at a backlog of 100 ms. BBR keeps no backlog and never reached it: 7 of 55 Mbit/s. CUBIC builds one with each segment of a video, so 41% of a video
that fit the DSL line was metered. The backlog says which sender it is, and not whether the channels suffice.

## Choice

A level rises with the time at over 85% of the near channels' capacity, and falls eight times as fast without load. The channel starts at 3.4 s and stops at 0. A burst
that the others would have carried within 12 s raises that time for the next one, so long segments leak only once.

| Simulated, seed 77, 60 cases, with 4 s instead of 3.4 | Before | After |
|---|---|---|
| Under 2% of a CUBIC video with segments of 2, 4 and 10 s | 2, 0, 0 | 54, 60, 50 |
| The same with BBR | 31, 34, 32 | 57, 60, 58 |
| A transfer uses half of the metered channel: CUBIC, BBR, BBR in a VPN | 55, 31, 20 | 55, 54, 45 |

Real: the video sends 0% instead of 41%. BBR got 34.6 to 35.7 Mbit/s in 20 s with 4 s, against a target of 35, because its ramp takes another 4 s. Hence 3.4 s,
which gave 35.6 to 36.6 on three seeds, and no simulated count fell. The videos with segments of 10 s then lasted 200 s instead of 120, which dilutes their one leak.

## Steps

| Seed 1, 37 cases, CUBIC video with segments of 4 s | Met |
|---|---|
| The level, or any backlog of 500 ms | 25 |
| That backlog counts only for a flow that is neither TCP nor QUIC, and a varying channel counts with its current capacity | 37 |

A live UDP stream above the capacity cannot wait for seconds, so the backlog rule stays for it. A video inside a VPN can trigger it.

Counting a lasting backlog as a full load was meant for lossy channels. It gained one case for transfers and lost two for segments of 10 s. It stays, because losses
would otherwise hide that a channel is full.

A VPN is known only by its first small packet, and its flow was forgotten in each pause of a video. The next segment's backlog then counted as that of a live stream, which metered up to 94% of it.
Such a flow is now kept for 30 s, as one of QUIC is.

## Remaining misses

A sender whose window does not fill all near unmetered channels never starts the metered one. A first BBR connection does not reach a geostationary metered channel. The leaks are
mostly on sites whose only unmetered channel is cellular, and at times too slow for the video.
