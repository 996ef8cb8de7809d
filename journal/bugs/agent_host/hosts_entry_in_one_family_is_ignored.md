# The agent ignored a name that `/etc/hosts` has in only one family

**Cause.** c-ares 1.18 ends a lookup that the file does not satisfy with `ARES_ECONNREFUSED`, so the other family looked failed, and the agent asked DNS.
The unit test had used `localhost`, which c-ares answers by itself, and for which it leaks 10 bytes per lookup. Four tests with real processes failed.

**Fix.** That status means "not found" for the file. The test mounts a hosts file of its own.

**Test.** `ResolverTest.FindsANameThatTheHostsFileHasInOneFamily`.
