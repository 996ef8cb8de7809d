# The API is a client of the provisioning library

The commands, the API and RADIUS all build a `SubscriberChange`, so each rule exists once. The API adds only a `RemoteRequest`: the actor, and a check that runs on
the state on which each commit is conditional. `If-Match` and `Idempotency-Key` are such checks, so they hold across any number of API hosts.

- **Boost.Beast, not cpp-httplib.** The latter gives each connection a thread, so a few silent clients block a billing system. Here a request gets a thread once it is complete.
- **Each idempotency key is a ledger key,** written in the change's transaction on the condition that it is absent, and pruned after 7 days. A repeat returns the present
  state, not the first response. The first design kept only the last 8 in the subscriber's record. It needed no expiry, but a ninth key made a used enrolment token valid
  again, a `DELETE` of a removed name stored nothing, and profiles had no such list. The 8 remain for a restore, which keeps the running processes' records but only its backup's
  other keys. The 400 days of the audit log were rejected: a nightly `PUT` of 400,000 unchanged subscribers would leave 160 million keys.
- **An enrolment token's secret** derives from the API token, the key and the stored expiry time. A repeat can thus return it although only its hash is stored, and no later request yields it again.
- **Tokens have 256 random bits,** so SHA-256 suffices. They are group keys with tombstones, so a restore from an older backup keeps a revocation. Every request reads its token
  [from the ledger](bugs/api/revoked_token_is_accepted.md).
- **One batch at a time.** Concurrent additions would otherwise compete for the next identifier and address.
- **The event feed is ordered by revision,** because the hosts' clocks could hide a record behind a client's position.

## The restriction is enforced at the owner

The owner has the record, sees both families and both directions, and is not the customer's machine. An unrestricted subscriber costs one test of a flag. The gateway was rejected: its
upstream packets are already counted as delivered, and the kernel path would need another map. Nothing is redirected; the router of the core can do that for the allowed prefixes.

## Measured

Two runs of `bench/api_changes.py --connections 48` with 400,000 subscribers gave 563 and 227 changes a second, and 120 and 109 additions. The build was `-O1`, and the API, three etcd members and
the client shared two CPUs of a loaded machine, which limited both rates. A third run at idle priority on that machine ended with a 503. Idle hosts were not measured. The service took 460 MB.

The first run had 124 changes a second with 16 connections, because a busy ledger client waits up to 15 ms to gather transactions, and a change makes five round trips in sequence. The API's clients
no longer wait.

An addition then still read the /24 of its address, and made 17 round trips. It now reads only its candidate address, in 13. With one connection its median fell from 76 to 53 ms, and the API's
CPU time from 21 to 13 ms. With 16 connections the rates were 57 and 63 a second, which is within the noise: that pair ran once on two CPUs of a saturated machine, where etcd's garbage
collection of 2.5 million keys took most of the time.
