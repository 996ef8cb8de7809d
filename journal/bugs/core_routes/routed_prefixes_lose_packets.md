# Routed prefixes lost packets when they changed or moved

**Found by:** a model that wrote none of the code.

**How it showed:** With 8,000 routed prefixes, a drain left many at the wrong gateway for a minute. A change of one prefix
lost packets of the subscriber's others, and narrowing one lost its own. Most were in no counter.

**Cause:** BIRD's netlink socket overflowed. `AddressTable` erased all of a bundle's prefixes before it inserted the new
ones. A standby that announced a longer prefix first attracted the traffic. A gateway forgot the prefixes as soon as it left
a shard.

**Fix:** The hosts' BIRD gets a large netlink buffer. Shards with routed prefixes move one after another, and the previous
holder forwards for longer. The table inserts before it erases. The standby announces a nested prefix 1 s later than the
holder, and withdraws it 1 s earlier. A gateway counts packets for the prefixes for 3 s after it has left.

**Tests:** `ShardRoleTest.StandbyNeverAnnouncesALongerPrefixThanTheHolder`,
`ShardRoleTest.PreviousHolderCountsLatePacketsForARoutedPrefix`, and the fault tests `drain_misroutes_routed_prefixes`,
`new_prefix_drops_packets` and `routed_prefix_change_loses_packets`.

**Cost:** A new `bird.conf` for the hosts. With many routed prefixes a drain takes up to 5 s longer, and delays downstream
packets by up to 200 ms more.
