# The lab's corrections, and the baseline for speed work

## Problem

The lab charged the deployment for work that no real deployment does, and its default was not the users'. A review measured both:

- The core sent each packet with its own softirq, where a network card delivers 64 per poll.
- A server's CPU time included the sites' IP and UDP receive path, because a virtual link runs it on the sender's CPU.
- `run` used Geneve and an MTU of 9,000. Users get plain IP and 1,500, at about half of the efficiency.

## Decision

**Commit a97a3ae0 is the baseline.** It has these corrections and no speed work on the product. A later gain counts only against it.

| Change | Deployment, per downstream packet | Generator | Source |
|---|---|---|---|
| The core delivers 64 packets per softirq (`FrameInjector`) | -750 ns | -816 ns | The review's time-sliced runs of its own patch |
| The sites receive from a BPF ring at tc ingress (`SiteRings`) | -398 ns | -354 ns | Likewise |
| The sites send in batches: not built | 0 | -102 ns | Likewise |

The first two raise `gbit_per_cpu_second` and help no user. The third changes no figure of the deployment, saves under 2% of the
generator, and needs a hook in the product's `UdpSender` that only the lab would use.

The review's patches would have broken faults in two ways, so these differ from them:

- They injected the core's frames at the gateway's ingress, which bypasses the core's nftables rules for `fabric_loss` toward a gateway.
  `FrameInjector` sends through the core's own interface. One batch then serves all gateways.
- tc ingress precedes nftables, so the sites' ring would bypass a filter between a server and the sites. A scenario with a filter
  fault uses the sockets, and its efficiency is not comparable.

A full ring drops and counts, where the patch fell back to the socket. The fallback would reorder a channel's datagrams.

## Tests that needed Geneve

Plain IP packets carry no epoch, so `epoch_order` is null with the new default. The tests, the demo, the soak run and the scaled
cases of `bench/scale_runs` that judged it now select Geneve, and keep their MTU of 9,000.
