# Above 524,287 subscribers, a new site got no packets

**Cause.** The kernel's table had a fixed size, and only the gateway's log said that it was full.

**Fix.** `max_subscribers` sizes the table when the programs are loaded, and `init` derives it from `subscriber_prefixes`. Each
gateway registers it, and provisioning refuses to bind more addresses than the smallest has room for, because failures can leave all
shards at one gateway. Refusing large *pools* was rejected: a /10 with 40,000 subscribers is ordinary. Slots only for bundles with an
owner were rejected too, because the kernel counts an offline bundle's drops in its slot. Routed /32 and /64 prefixes that do not fit in the hash
table go to the trie, so they need no limit of their own.

**Tests.** `DestinationTable.HasASlotForEachOfMaxSubscribers`, `Provisioning.RefusesMoreSubscribersThanAGatewayHasRoomFor`.
