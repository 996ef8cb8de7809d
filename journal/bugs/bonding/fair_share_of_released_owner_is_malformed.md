# An agent rejects the fair share of an owner of release 0.4.0

**Found by** a review of the change since that release.

**Symptom.** The agent took each datagram that announced such a share for malformed, so it never followed the limit.

**Cause.** The packet rate was added to the attachment as a required field. The released agent ignores it, and was not affected.

**Fix.** The field is optional. Without it the agent uses the whole rate limit, with the backlog of a light site, as that release did.

**Cost.** None.

**Tests.** `FramesTest.FairShareIsCompatibleWithPeersThatLackItsPacketRate` and
`ShareFollowerTest.ShareWithoutAPacketRateLimitsTheSiteToItsWholeRate`.
