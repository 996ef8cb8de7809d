# A quarantine restarted, or never ended

Found by a model that wrote none of the code.

**Symptom.** A later change of a subscriber held its former address for 252 s. After a restore, a quarantine could last for ever.

**Cause.** A subscriber had one deadline. After a conflict, the gateway adopted the record's revision only if it was above the notice's,
and a restore can write the notice later.

**Fix.** Each binding has its own end. The gateway adopts the revision unless it has seen another notice meanwhile. The unit test that
expected the restart now expects 150 s for each binding.

**Tests.** `GatewayQuarantine.EachBindingHasItsOwnTime`, `GatewayQuarantine.EndsAlthoughTheNoticeIsNewerThanTheRecord`, and in `tests/faults`:
`later_change_restarts_quarantine` and `quarantine_never_ends_after_restore`.
