# A group key change ended sessions later

**Found by** a model that wrote none of the code, with `tests/faults/keys/group_key_change_ends_sessions.py`,
`key_change_ends_sessions_later.py` and `web_keeps_old_group_key.py`.

**Symptom.** After the documented key change, a site's next outage of a few seconds ended its session in up to a quarter of the cases.
The agent discarded its retained packets, and no counter showed them. A running `stackbondctl web` showed every process as down.

**Cause.** `key rewrap` changed the ledger, but an owner does not watch the ledger. Its copy of the session secret stayed under the old
key, so after that key's removal it could not recognise a resumption. `web` and `top` read the key file once.

**Fix.** An owner rewraps its own copies whenever its keyring changes and whenever it takes a record from the ledger. That needs no
message, so it does not depend on the pace of the operator's steps; the change notices alone reach only 250 bundles a second per
coordinator. `key rewrap` also marks the record as changed, so that the owner learns the new revision. `web` and `top` follow the key file.

**Test.** `SubscriberLifeCycle.SessionResumesAfterAGroupKeyChange`, and the three scripts.

**Cost.** Two deferrable commits for each connected site after `key rewrap`.
