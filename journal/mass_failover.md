# A third of the servers, or a zone, fails under 40,000 sites

## The questions for separate hosts

One machine carries 40,000 sites only in dilated time, which speeds up etcd and hides every wait for a CPU. The simulator charges no time for a step.

1. What do the last orphans of a third of the servers, and of a zone, wait for in real time?
2. Do 40,000 sites on 24 servers keep every promise in real time, through the redial storm, the stalled channels, the owner's crash and those two failures, at the highest load that the hosts carry?

The fewest hosts for that are one per server, gateway and ledger member, and enough site hosts to keep the generator's schedule.
