# Fault tests on a machine that withholds CPU time (open)

Up to 17 fault scripts have failed while the hypervisor took 20 to 60% of the CPU time. Those failures have not been traced one by one.

- The one that ended a CI run was the product's: [a stopping gateway waited 10 s](bugs/shard_roles/stopped_gateway_waits_for_its_timeout.md) for its deadline.
- Short pauses of the gateways reordered flows, which [flow_history.md](flow_history.md) has fixed.
- Test hosts shared `/dev/shm`, where the semaphores of `faketime` collided. Each now has its own.

After those fixes, a full run from a clean clone of d7d58c7c passed all 251 fault tests at the first attempt, in 31 minutes overall. The hypervisor took under 2% of the CPU
time, so that run says nothing about a worse machine. The next step is to run the suite beside a real-time process that takes a known share of each CPU, and to sort the failures
into order, duplicates and counters, which are the product's, and set-ups that should wait for a condition.
