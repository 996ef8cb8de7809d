# What planned moves still lose, and why

Three reports had no trace. None led to a change of the product.

## Hosts that lack CPU time

I simulated 200 drains of a gateway and 200 of a server while every thread paused repeatedly for up to 20 to 300 ms. Ten and seven lost 1 to 18 packets, all counted.

- In nine of the twelve that I read, the pauses had caused a failover: a handover for silent trunks, or a takeover. That ends the terms, and loses what was sent to a paused owner. One of 34 runs without any drain did too.
  Waiting for silent owners would add up to 500 ms to a real failure's 1 s.
- The other three lost up to four packets without a failover. In the one such run that I traced, they were the last to reach a paused gateway, which fits the simulator's ring of 64 packets.

With real processes, `drain_between_zones_drops_packets` lost packets in 4 of 13 runs on three CPUs of a busy machine: 6, 36, 969 and 2,108. The two that I examined had only queue drops at the owners.
I guessed that the backlog of the handover had triggered the queue manager, which is suspended after a server's move but not after a gateway's. That was wrong, as far as I could test:
90 simulated drains under bursts of up to 70% of a site's capacity dropped nothing, and in the run with 969 drops and a log of each, 966 came before the first handover, after up to 1.3 s in the queue.

## A gateway whose route updates are over 35 s late

The limit of [arrival_times.md](arrival_times.md) stays, and I built nothing. Keeping the backup route until the shutdown's timeout would move it by under 10 s, and prolong every stop behind a router that overrides the MED.
To remove it, the successor would have to announce an address that no earlier process of it has, and the stopping gateway would have to outlast systemd's 45 s.

## A router's carrier

`router_carrier_loss_acknowledges_lost_packets` lost nothing in two runs each with BIRD and FRR, which are eight carrier losses. What remains is the time until the router's kernel marks its route.
Probes never use the uplink, and the router tells its neighbours up to 1 s later, so a gateway could only hold every acknowledgement for that long, and would then count the packets as `unconfirmed` and still not deliver them. I built nothing.
