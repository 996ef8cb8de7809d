# A profile that named another modem lost packets

**Found by** a model that wrote none of the code. A satellite modem replaced a cellular one, and about 1,000 packets were lost in each direction.

**Cause.** The new interface took the former one's index, under which both ends keep their measurements. Removing the first of two added modems
moved the second one in the same way.

**Fix.** `ChannelIndexes` keeps each interface's index, and gives a new one an unused index, or after eight the one that has been free for longest. Resetting
the measurements would have needed a new frame, which owners of 0.4.0 do not read.

**Cost.** A removed channel before another one is listed as disabled until the agent restarts.

**Tests.** `ManagedRouterTest`, `ProfileTrackerTest.AnotherInterfaceGetsAnUnusedIndexOrTheOldestOne`, `tests/faults/management/profile_with_other_modem_loses_packets.py`.
