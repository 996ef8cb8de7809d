# Downstream loss at a gateway's SIGTERM during a partition

**Found by.** A model that wrote none of the code, as a lead: about 0.8 s of downstream packets were lost once.

**Reproduction.** Two of three hosts dropped each other's packets. A gateway on either side or on the third host got SIGTERM 0 to 8 s later,
in 11 runs with nine sites and 100 packets per second in each direction. In six runs, 80 to 114 downstream packets of one to three sites were
lost. No upstream packet was lost, and none was duplicated or reordered.

**Cause.** Not the SIGTERM. Every gap started with the partition, also when the signal came 5 s later, and only for bundles whose owner and
holder were the two hosts. The holder hands packets to the trunk until the bundle moves, after about 1 s. All were counted, as
`owner_failure` or `no_owner`.

**No change.** This is the documented loss of an owner that loses its trunk. The holder cannot tell which of those packets the owner has sent
to the site, so sending them to the next owner could duplicate them. Not tried: holding the packets for a trunk that is silent.
