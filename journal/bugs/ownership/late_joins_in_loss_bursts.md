# A burst of losses made a join late

**Found** in simulations by a model that wrote none of the code. Up to 2 of 32,000 first joins took over 1 s, and 9 of about 4,000 that waited for the
end of an outage.

**Cause.** The modelled bursts last for a number of datagrams, 8 on average. A join sends 20 requests in its first second and then 4 per second.

**Fix.** A join whose first probe has no receipt after 500 ms sends up to 40 more, unless the link is stalled. The longest join of three seeds, which all
failed before, is then 0.85 s. A burst can have any length, so this makes a late join about 100 times rarer and not impossible.

Those probes made a geostationary join late in a dial storm: they took the receipt that the owner's fast channel was waiting for. A pending receipt
now leaves on a working channel before the probe of a channel with an unknown delay.

**The join after a long outage.** The agent cannot know when the outage ends, so it would need such a rate throughout. Twice the rate of
requests left 11 to 14 late joins, and five times the rate, 28 kbit/s on a dead and possibly metered uplink, left 1 to 4. Neither was kept.
The higher rate only for sites without any service was not built either. The scenario's sites have a working channel, so it would change nothing there, and in an
outage of the group it would multiply the requests of all sites by five.

Probes succeed where requests did not. They are half the size, cost a server no public-key work, and are sent only in a term that is not stalled, so
an outage of the group multiplies nothing. The first that arrives ends the join, so they fill no queue. A channel with the policy `normal` now sends one every
20 ms. Seeds 4102 and 4103 had 13 and 15 late joins of up to 10.5 s, and now have none (simulated). A site without any working channel, and a metered or backup channel, keep the 4 requests a second.

**A site without a working channel** has no probes, so commit 472c4d37 let its joining channels send pings, which any server answers without a session. It was reverted: they exceed what a
slow channel carries (`UnansweredSite.RepeatsItsRequestsNoFasterThanASlowChannelCarriesThem` had 125 datagrams against its limit of 18), and a burst needs about 45 datagrams a second. Late joins of seed 4104, simulated:

| Rule | Late joins |
|---|---|
| None | 24, of up to 3.5 s |
| Pings without a session, until the first pong | 12. Most of the rest had a session whose other line had failed too. |
| Also in a stall, and a pong pauses them for 1 s | 5. A second burst took the request after the pong. |
| A pause of 250 ms | 0, but 21 kbit/s of pings filled a line of 12.5 kbit/s while the group was silent for 2 s |
| Half the rate for the first 3 s | 0 |

The new seeds 51 to 53 have 2 or 3 late joins of 6,000. Those that were printed were first joins of up to 1.7 s, in the time of the half rate. 

**Cost.** Up to 40 small datagrams for each late join, and about 30 kbit/s into an unmetered line that has a carrier and is dead.

**Tests.** `tests/faults/bonding/join_is_late.py late_join_on_bursty_channel`. `late_join_after_long_outage.py`.
`late_join_on_only_channel.py` is expected to fail. Its run also reports 1,884 unbilled bytes, which a returning site delivers in the millisecond in which the checker reads the counters.
