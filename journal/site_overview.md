# Outages are in the subscriber's record

The owner observes each site once a second, and commits a change that has lasted: silence of 5 s, or a channel's failure of 1.5 s. Prometheus was rejected as the store, because it samples once
a minute, is optional, and has nothing for an offline site.

- The record has the present state and up to 16 ended outages, so lists need no query of the owners, and a new owner continues an open outage.
- A full list moves into a chunk under `history/outages/`, at most once in 8 hours. Until then the closest outages of one channel merge, and keep their number and their seconds. A site
  thus has at most 90 chunks, however it flaps (calculated).
- A carrier's outage changes thousands of records at once, when joins matter most. Each server therefore commits 25 logs a second, and each site has a burst of 10 and then one in 120 s.

## Common outages

Coordinators add tallies to their census: sites and failures by carrier, kind, region and the five minutes in which the failure began. Only failures that began together count. A plain share
of failed sites would alert for ever in a group in which 10% are always down, and miss a small region. An offline site with several carriers blames none of them.

## The speed test

Its datagrams bypass the link, because the congestion control's estimate is what an operator doubts, and the rate plan would limit it. The command chooses each step's rate, so the owner and the
agent only send or count at a constant rate. Short steps triple the rate until a quarter is lost, and long steps at 1.4 times the result then measure it. The receiver skips the first third of a
step, in which a shaper passes its burst, and adds the subscriber's own bytes.

Measured by `speed_test_misses_line_rate.py`, one run with `tbf` lines and a downstream flow of 300 packets a second: 12, 80 and 20 Mbit/s gave 12.00, 79.25 and 20.00 downstream, and
1.5, 10 and 0.5 gave 1.50, 9.88 and 0.50 upstream. The flow lost no packet, and its longest delay was 0.83 s. Lines with a varying rate were not measured.
