# A geostationary site over TCP recovers slowly (open)

**Found by** a tester, a model that wrote none of the code. Both cases need a site whose only line is geostationary and drops UDP.

- A server's crash or SIGTERM lost 2 to 548 upstream packets of nine sites, in about 1 of 3 faults. All were counted. Six crashes under eight sites
  lost 1,052. By reading, `Connection::resume_channel` ends the stall when a new connection exists, although that is in slow start. The repairs wait
  behind newer data until `gap_timeout`.
- After an outage of 9 to 12 s, traffic returned up to 6.1 s after the line did, and over UDP after 1.1 s. By reading, `TcpDialer::poll` leaves the retries to the
  kernel's SYN backoff, and `TransportSelector::poll` then compares with UDP for 1.2 s.

No fix has been tried. The tester proposes to send what was in flight first on a new connection, and to open a further connection every 500 ms in an outage.

**Tests.** `server_crash_loses_upstream_of_tcp_site` and `tcp_site_resumes_late_after_outage` bound the effects, in `make test-long`.
