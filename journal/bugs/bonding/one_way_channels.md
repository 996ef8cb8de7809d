# A site with one channel for each direction does not resume

**Found** by a random simulation. One channel loses its upstream and the other its downstream, and then the owner crashes. It is not fixed.

**Cause.** A server learns a channel's public address only from a datagram on that channel. The new owner hears one channel, and its announcement
returns there and is lost. It has no address for the other.

**Why no change of the agent or the owner suffices.** The address was known only to the crashed owner. The agent does not know it behind a NAT, and an
owner that sent to an address which a site merely names could be aimed at anyone. The gateway would have to store each bundle's paths, and the agent
would have to keep a silent port open instead of searching. That would still help only until the NAT's mapping expires, because nothing
refreshes it. No code was tried.

**Test.** `tests/faults/bonding/one_way_channels_never_resume.py` is expected to fail.
