# A server at `max_tcp_channels` accepted joins and served nothing

**Found by** a tester, a model that wrote none of the code. A site without UDP got its address and an owner, and then 1 to 3% of its packets. It was
told no reason.

**Cause.** Admission asked only for `max_channels`. The TCP table applied its own limit to the first data datagram toward the site, by resetting the
connection, and the agent connected again without end.

**Fix.** A channel over TCP is admitted only while the table has room for it: at its join, and for each datagram. The site gets `channel_limit`, as
for `max_channels`. The second check covers joins that race for the last entry, and a channel that falls back to TCP later.

**Test.** `full_tcp_table_accepts_joins_silently`. **Cost.** One comparison for each datagram over UDP.
