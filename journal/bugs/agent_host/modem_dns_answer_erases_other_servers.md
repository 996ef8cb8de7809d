# A modem's DNS answer erases the records of the other servers

**Found by** a model that wrote none of the code. By reading, it is a regression of 74c1586. 15c68c6 replaces all addresses with
such an answer, so it has the bug too. Neither earlier version was run.

**Symptom.** The router's only name server was a modem that had lost its line, and answered with its own address. When the server
that the other uplink dialed stopped, the site had no service for the 45 s observed. With SERVFAIL it returned within 1 s.

**Cause.** `remove_unused_addresses` in `server_resolver.cpp` keeps only the working addresses after an unconfirmed answer. It relies
on the queries through the uplinks to add the others again, but those reach no other name server.

**Test.** `tests/faults/modem_dns_answer_erases_other_servers.py`.
