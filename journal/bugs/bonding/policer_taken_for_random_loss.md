# A policer was taken for random loss

Simulated: a policer of 8 Mbit/s dropped 12% of a channel's datagrams for 14 s. The first limit was too high, so most of the loss continued, and
the detector concluded that it was random. That conclusion lasts for as long as the loss does. The channel now tries one lower limit first.

Retrying at every such conclusion left channels with 10% of random loss at 93% of a rate plan, so it happens only once.
Test: `BestChannelTest.APolicerIsNotTakenForRandomLoss`.
