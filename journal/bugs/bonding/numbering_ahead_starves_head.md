# A channel that had numbered ahead starved the head

**Symptom.** A call that began beside uploads on a thin DSL line and a cellular one waited for up to 1 s, with no loss and no stall (simulated).

**Cause.** A channel with a partial packet from [numbering ahead](../../numbering_ahead.md) finished it by the same path, and then began the next new packet there too. Nearly every datagram ends inside a packet,
so it never returned to the head. Once it was the only numbered channel, repairs and the rest of the head packet waited for it.

**Fix.** Such a channel only finishes its packet.

**Test.** `SiteTargetTest.AChannelThatHasNumberedAheadServesTheHeadOnceACallBegins`.
