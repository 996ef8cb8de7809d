# One site's receipts make its owner send 9 Gbit/s

**Found by** a model that wrote none of the code.

**Symptom.** A site with a plan of 25 Mbit/s hinted 10 Gbit/s, stepped its clock and reported every datagram as lost. Its owner sent it
9.4 Gbit/s of repairs, and four other sites lost a fifth of their packets.

**Cause.** Only the site's own reports bounded a packet's repairs: its hints set the rate, and its delays the deadline. Neither the rate
plan nor the fair share counted them.

**Fix.** `RepairBudget` bounds them by facts that the owner has. A sixth attempt, and each repeated payload, needs credit, which new
packets earn byte for byte. Without credit the packet is given up. The plan is charged from the fourth attempt on. Under a fair share
every repair counts, and a site in debt gets a sixth of its share until that is paid.

**Rejected.** Repairs that wait for credit block the ordered stream, so an honest site would stall after a burst of losses. A fixed
number of attempts gives up 6% of the packets at 70% loss. A lower capacity after total loss does not help, because a site can also
report deliveries.

**Result.** The script's site is sent 40 Mbit/s, and the others lose nothing (real processes).

**Cost.** At 30% loss, a site at its plan gets 4% less (computed). Above 75% of lasting loss, packets are given up before their deadline.

**Tests.** `RepairBudgetTest` and `tests/faults/bonding/reported_losses_starve_other_sites.py`.
