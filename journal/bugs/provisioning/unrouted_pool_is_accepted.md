# A mistyped pool got every new subscriber, and could not be removed

**Cause.** Only the generated BGP filters knew `subscriber_prefixes`. The allocator prefers the emptiest block, so the new pool won.

**Fix.** `init` copies the list to `ctl.toml`, and `GroupPrefixes` checks each block, address and routed prefix against it. The
gateways could have registered the list instead, but a new prefix would then need their restart, and a pool comes before any gateway.

`pool remove` leaves a tombstone, because pool keys are consecutive and a restore must not revive the pool. The import lock keeps
bindings out between its check and its commit. That is not enough: an addition that has read the pools before can commit after the
release. So each new binding is conditional on the revision of one key that every removal writes.

**Tests.** `mistyped_pool_is_accepted`, and `Provisioning.BindsNoAddressOfAPoolThatIsRemovedMeanwhile`, which removes the pool after each step.
