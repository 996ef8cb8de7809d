# The API is a client of the provisioning library

The commands, the API and RADIUS all build a `SubscriberChange`, so each rule exists once. The API adds only a `RemoteRequest`: the actor, and a check that runs on
the state on which each commit is conditional. `If-Match` and `Idempotency-Key` are such checks, so they hold across any number of API hosts.

- **Boost.Beast, not cpp-httplib.** The latter gives each connection a thread, so a few silent clients block a billing system. Here a request gets a thread once it is complete.
- **Idempotency keys are in the subscriber's record:** 12 bytes of hashes for each of the last 8. They need no expiry, commit with the change, and survive a restore. A repeat returns the
  present state, not the first response. An enrolment token's secret is derived from the API token and the key, so a repeat returns it although only its hash is stored. A repeat after 8 later keys makes that secret valid again, so use each key once.
- **Tokens have 256 random bits,** so SHA-256 suffices. They are group keys with tombstones, so a restore from an older backup keeps a revocation. A query checks the local copy and
  works without the ledger. A change reads the ledger.
- **One batch at a time.** Concurrent additions would otherwise compete for the next identifier and address.
- **The event feed is ordered by revision,** because the hosts' clocks could hide a record behind a client's position.

## The restriction is enforced at the owner

The owner has the record, sees both families and both directions, and is not the customer's machine. An unrestricted subscriber costs one test of a flag. The gateway was rejected: its
upstream packets are already counted as delivered, and the kernel path would need another map. Nothing is redirected; the router of the core can do that for the allowed prefixes.

## Measured

Two runs of `bench/api_changes.py --connections 48` with 400,000 subscribers gave 563 and 227 changes a second, and 120 and 109 additions. The build was `-O1`, and the API, three etcd members and
the client shared two CPUs of a loaded machine, which limited both rates. A third run at idle priority on that machine ended with a 503. Idle hosts were not measured. The service took 460 MB.

The first run had 124 changes a second with 16 connections, because a busy ledger client waits up to 15 ms to gather transactions, and a change makes five round trips in sequence. The API's clients
no longer wait. An addition also reads the /24 of its address, which a batch now does in one request.
