# Silent connections locked out the health checks

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** Clients that never read their responses filled the HTTP listener. Connections that sent nothing used up a server's
descriptors at the usual limit of 1,024.

**Cause.** A full listener replaced only connections whose request was incomplete, and a `Range` header could make a small
response larger than the socket's buffer. The limits for unauthenticated connections were constants.

**Fix.** The listener ignores `Range`, and also replaces the oldest connection with an unread response. Each kind of listener
spends at most an eighth of `RLIMIT_NOFILE` on unauthenticated peers. A configuration file that cannot be read for lack of
descriptors or memory is no longer reported as bad input.

**Tests.** `HttpServerTest.IgnoresRanges`, `tests/faults/daemon/unread_responses_block_health_checks.py`,
`tests/faults/daemon/idle_connections_exhaust_descriptors.py`.
