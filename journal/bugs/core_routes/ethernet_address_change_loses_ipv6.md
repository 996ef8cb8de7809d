# A core link that fails only for IPv6 is not detected

**Found by** a model that wrote none of the code.

**Symptom** (GATEWAY-2, COUNT-6). A holder's interface got another Ethernet address, and downstream IPv6 packets were lost for 6 to over 25
s. With ICMPv6 dropped at the host, the loss lasted at least 28 s. The packets were in no counter and no listed outage, and `status` had no
warning.

**Cause.** By reading: `Shard::find_probe_address` gives `PathMonitor` only IPv4 addresses, and BGP and BFD use IPv4. Nothing tests the
routers' IPv6 neighbour entry for the holder.

It was not run with 15c68c6.

**Test.** `tests/faults/core_routes/ethernet_address_change_loses_ipv6.py`, which is expected to fail.
