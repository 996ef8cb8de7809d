# A zone loses power under 40,000 sites

## The question for separate hosts

On one machine, in time that is dilated 4 times, 20,000 orphans resume within 1.9 s. That hides three things. etcd runs 4 times as fast there,
and its disks are in memory. The kernel's TCP is not dilated. And the machine's default is BBR, where Debian's is CUBIC, which carries about 2 MB/s at 30 ms and 0.1% of loss:
the orphans' transactions are about 13 MB, and each must reach the member at the third site.

**Do 20,000 orphans resume in 3 s when a zone really loses power, and the ledger waits for `fsync` across a slow link?**

The fewest hosts that answer it are one for each server, gateway and ledger member, because a host's tunnel carries too few packets for two servers, and 24 for the sites.
