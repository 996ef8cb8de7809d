# Silent servers, unanswered requests and rejections delayed all authorization

Found by a model that wrote none of the code.

**Symptom.** Two silent servers cut authorization to 20 subscribers per second. 64 subscribers that a server ignored stopped it.
FreeRADIUS's `reject_delay` of 1 s limited it to 64 per second. 600 ignored subscribers delayed the others' accounting by 45 s.
`status` reported a second server as silent for ever after an outage.

**Cause.** The client sent one batch at a time, 64 requests at once, to one server after the other. A server's hold-down ended during
the next one's timeout, and only a request that reached a server could end its problem.

**Fix.** Each request fails over and completes on its own. A silent server comes last until it answers a probe: for authorization
a copy of an answered request, for accounting a pending record. A copy of a record could overwrite later figures, so a later
accounting server gets no probe, and its problem ends when an earlier one answers. Unanswered subscribers yield to the others.

The window is the number of responses in the last 1.5 s, and at least 64. A fixed window of 1,000 would cover `reject_delay` too, but
every request to a server that handles 100 per second would time out.

**Cost.** One request to each silent server every 7 s. While a server answers nothing but ignored requests are retried, another request can wait 4 s.

**Tests.** `RadiusClient.*`, `SendWindow.*`, `AuthorizationTest.APendingRequestDelaysNobodyElseAndIsRepeatedAfterAChangeOfSession`,
`AuthorizationTest.AnUnansweredSubscriberYieldsToTheOthers`, and in `tests/faults/`: `two_silent_servers_delay_authorization.py`,
`unanswered_subscribers_block_authorization.py`, `unanswered_realm_delays_accounting.py`, `rejections_slow_authorization.py`,
`status_reports_recovered_server_as_silent.py`.
