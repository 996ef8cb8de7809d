# `enabled = false` was undone after 60 s

**Found by** a model that wrote none of the code. A profile had added a modem, and its next version turned that modem off. It was rolled back, and the modem carried 20 MB.

**Cause.** A profile with only added channels had to show that one of them works, even if it had closed them itself.

**Fix.** Only an enabled channel that no cap has closed can fail, and only in a profile whose interfaces are all new to the router.

**Tests.** `ManagedRouterTest`, `ProfileTrackerTest.AnAddedChannelThatIsClosedOrKnownNeedNotWork`, `tests/faults/management/disabled_added_channel_is_enabled_again.py`.
