# Loss on a site's own channels moved its bundle

**Found by** a model that wrote none of the code. Ten sites with 70% loss had 7 to 14 stall moves in 60 s, which lost packets and demoted healthy servers.

**Cause.** Two answered rounds of stall reports without an answered probe counted as proof against the owner. Under random loss that happens by chance.

**Fix.** After each answered round but the last, the agent sends 32 probes at once. One answer ends the stall. A site whose earlier stall has
ended by itself within 30 s also needs a third round. That left 0 and 1 moves in two runs, so an unanswered round
adds one too, up to four. Asking the owner whether it hears the site cannot decide this, because an owner that
receives and cannot send must lose the bundle.

**Second fix.** The script still failed at times. An owner sends one answer for all probes of a channel that it reads together, so the burst
counted as about one probe per channel. Its probes are now 6 ms apart. Five runs of the script then had no move.

**Cost.** 32 to 96 small datagrams per reported stall, and up to 500 ms more before a move after recent loss. The test stays statistical: a dead owner
and a run of losses look alike for any finite time. At 70% loss each burst makes a wrong move 20 times rarer. Older agents are unchanged.

**Tests.** `LossyStallTest`, `tests/faults/ownership/lossy_site_channels_move_bundle.py`.
