# A modem without a line replaces the server's addresses

**Found by** a model that wrote none of the code.

**Symptom.** The first name server was a modem whose line had failed, and which answered with its own address. When the other uplink
got a new address, it dialed that modem, and the site had no service for the 65 s observed.

**Cause.** Each answer of the system's resolver replaced all addresses, and cancelled the queries through the uplinks.

**Fix.** An answer does that only once it is confirmed: some channel works, and in each family that working channels use, the answer
has the address of one of them. Any other answer is added to the known addresses, and the uplinks are queried 3 s after the start of
the lookup. That also covers a start of the agent, and `enrol`, during the failure.

**Rejected.** Ignoring private addresses would break groups on private networks. Keeping every working address would let redials
reach a withdrawn record for as long as one channel uses it.

**Cost.** After all records of a family have changed, redials also try the former ones [that were in use](withdrawn_records_delay_redial.md), until a channel uses a new one. A site
without a working channel queries through each uplink after each lookup.

**Tests.** `PrivateNetworkTest.ResolverReplacesItsAddressesOnlyWithAConfirmedAnswer` and
`tests/faults/agent_host/modem_dns_answer_replaces_server_addresses.py`.
