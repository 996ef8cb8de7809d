# Which DNS answer the agent dials

**Problem.** The agent kept one list of addresses, and each fix changed when an answer deletes from it. Models that wrote none of the code
found two faults that pull in opposite directions.

- A modem without a line answered with its own address. That erased every record but the working one, so the site had no service for the
  45 s observed when that server stopped.
- 24 records became unreachable and were replaced by one. The former ones stayed, so a UDP channel returned after 43 s, and a TCP channel
  not within 130 s.

When an answer arrives, the agent cannot know which of the two cases it is in. This entry supersedes the merge rules in `bugs/agent_host/`.

## Options

| Option | Result |
|---|---|
| One list, with better rules for deletion | Two earlier fixes, each of which caused one of these faults. |
| Alternate between the latest answer and the addresses that have authenticated | Not built. If both channels have dialed the same server, the other record has never authenticated, and is still lost. |
| Keep each source's latest answer and the last confirmed answer as separate lists, and take the lists in turn | Chosen. A wrong list costs a fixed share of the attempts, whatever its length. |

A channel's first attempt after an answer takes the newest list, so a withdrawn record gets no channel back while the new ones work. Lookups
back off from 1 s to 30 s, and start again at 1 s when a channel fails.

## c-ares

c-ares replaces the hand-written client for the uplinks and the detached `getaddrinfo()` thread. Each lookup has its own channel, which reads
`/etc/resolv.conf` again and can be bound to an uplink. A and AAAA are separate queries, so a failure of one is known and not inferred.

- The hosts file is a lookup of its own. With separate families, a name that it lists only for IPv4 would otherwise get its IPv6 addresses from DNS.
- Version 1.18 skips a name server with a zone, such as `fe80::1%wan0`. The lookups through the uplinks cover it, and start at once if the system's fails.
- `/etc/nsswitch.conf` has no effect any more, as in the static agents before.

## Results

Real processes, one run each.

| Script | Before | After |
|---|---|---|
| `modem_dns_answer_erases_other_servers` | No service for 45 s | 0.7 s |
| `withdrawn_records_prolong_outage`, TCP | No service for 130 s | 6.6 s |
| The same with `--udp` | 43 s | 2.6 s |

`ServerAddressBookTest` compares 500 seeded histories with a model. The static agents have 7.5 MB for x86-64 and 4.0 MB for armv7.
