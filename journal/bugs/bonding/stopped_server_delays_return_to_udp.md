# A stopped server delays the return to UDP

**Found by** a model that wrote none of the code.

**Symptom.** With one record for each of two servers, of which one had stopped, a TCP channel returned to UDP after up to 11.4 s
instead of about 7 s.

**Cause.** The pings take the records in turn, at intervals of up to 5 s, so each stopped server added 5 s.

**Fix.** Each ping to another record of the TCP connection's family is accompanied by one to the connection's address, whose server
runs. After a pong, the pings that confirm it go to that pong's address.

**Rejected.** Pinging each record every 5 s costs a metered uplink too much with 24 servers. Pinging only the connection's address
would never find UDP that works only at another one.

**Cost.** A TCP channel whose name has several records of one family sends up to twice as many pings.

**Tests.** `TcpChannelTest.UplinkPingsTheServerOfItsConnectionInEachRound` and
`tests/faults/agent_host/stopped_server_delays_return_to_udp.py`.
