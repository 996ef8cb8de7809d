# A failed first uplink blocks the resolution of the server's name

**Found by** a model that wrote none of the code.

**Symptom.** The line behind the uplink with the lowest metric failed with its carrier up, and the agent restarted. The site had
no service, although the resolver answered through the other uplink. `enrol` failed likewise.

**Cause.** `getaddrinfo()` follows the main routing table.

**Fix.** After 3 s without an address from the system's resolver, `UplinkDnsClient` queries each name server from a socket that is
bound to each uplink. It repeats that every 3 s until an address is known, and then every 30 s. The answers are added to the known
addresses, because a modem without a line may answer with its own address. The next answer of the system's resolver replaces them
all.

**Rejected.** Storing the last answer helps neither `enrol`, nor a first start, nor a name whose addresses change during the
failure. glibc cannot bind its queries to an interface, and c-ares would be a further dependency of the static and cross builds.

**Limits.** The queries use only UDP and no search domains. A local resolver's upstream servers are known only for
systemd-resolved and OpenWrt. For a wrong answer of the system's resolver, see `modem_dns_answer_replaces_server_addresses.md`.

**Cost.** Two queries per uplink and name server in each round, also on metered uplinks, while the system's resolver fails.

**Tests.** `tests/daemons/server_resolver_test.cpp` and `tests/faults/agent_host/failed_first_uplink_blocks_name_resolution.py`.
