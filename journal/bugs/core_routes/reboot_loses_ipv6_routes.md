# A rebooted host announced no IPv6 route

**Found by.** A model that wrote none of the code.

**Symptom.** The host took its shards back, and no downstream IPv6 packet of theirs arrived. `status` was healthy.

**Cause.** BIRD selects the IPv6 next hop once, when a session starts, and skips tentative addresses. Duplicate address detection
keeps them tentative for 1 to 2 s. Every test fixture had disabled it.

**Fix.** `init` writes a `sysctl.conf` with `accept_dad = 0` for hosts and routers, and the guides install it.

**Cost.** An upgrade step. Those machines no longer detect a duplicate IPv6 address. The probes remain IPv4, so `status` stays healthy
on a host that lacks the file.

**Tests.** `InitTest.DisablesDuplicateAddressDetectionWhereBirdRuns`; `tests/faults/core_routes/reboot_loses_ipv6_routes.py`. The tester's script
gained one step: it loads the host's file after the kernel's default, as a boot does. With that step it still fails on the earlier programs.
