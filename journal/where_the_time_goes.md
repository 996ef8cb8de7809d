# Where the time goes

## The questions for separate hosts

One 32-core machine carries the peak only in dilated time, which hides the ledger's speed and every wait for a CPU. In real time it shares
its CPUs, clock and disk between 24 servers and the generator, and 30,000 dials in 5 s already take 25 of its CPUs (`join_cost.md`).

1. With 40,000 sites and 24 servers that have their own CPUs and disks, what do the redial and the owner's crash wait for?
2. What breaks first when they are pushed: 30,000 dials in 5 s or 1 s, and a third or nearly half of the servers lost at once?

The fewest hosts for that are one per server, gateway and ledger member, and enough site hosts to keep the generator's schedule.
