# Changing the group key

## Problem

The group key protects tunnels, trunks, management connections and the session secrets in the ledger. Changing it meant
restarting everything at once, and every site then needed a new session.

| Option | Verdict |
|---|---|
| A second key in the configuration, and three rolling restarts | Not built. It moves every bundle three times. |
| Distribute the new key through the ledger, under the old one | Not built. Whoever has the old key, which is the reason to change it, would get the new one. |
| A key identifier in every message | Not built. It changes two wire formats to save one failed decryption per sender and change. |
| Two keys in the file, re-read while running, and trial decryption | Chosen. |

A receiver remembers which key opened a sender's last message. The packet path pays one atomic load per message for
noticing a change, and a forged message costs two decryptions while the file has two keys.

Streams change their keys in place. Reconnecting a trunk would have been simpler, but it ends every term on it and leaves
the packets in flight `unconfirmed`. Leaving established trunks on keys derived from the old one would not retire it.

`stackbondctl key status` needs no new query: a process answers a request under any key that it accepts, and the answer is
under its primary key. `key rewrap` changes records without their owners' knowledge, so the winner of a planned move repeats a
commit that failed on such a change.

Measured on real processes (`MaintenanceTest.GroupKeyChanges*`, three servers, three sites, a message every 5 ms): no trunk
reconnected, no epoch changed, and the longest gap of a TCP stream was 26 ms.
