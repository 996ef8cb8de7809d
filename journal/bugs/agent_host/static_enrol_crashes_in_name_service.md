# The static agent's `enrol` crashes on a system with libnss_systemd

**Found by** a developer who ran the static x86-64 agent on Debian 12.

**Symptom.** `enrol` ended with SIGSEGV after the server had accepted the token. The system had `passwd: files systemd`, and no user
`stackbond`.

**Cause.** `getpwnam()` makes a static glibc load the shared modules that `/etc/nsswitch.conf` names. `getaddrinfo()` does so too.

**Fix.** A static agent selects the built-in services `files` and `dns` when it starts. The same `enrol` then succeeded.

**Cost.** A static agent resolves no name that only another module knows, such as an mDNS name.

**Test.** `NameServicesTest.BuiltinServicesReplaceConfiguredModules` checks the selection in a dynamically linked program. No test
runs a static agent beside such modules.
