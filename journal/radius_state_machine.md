# One RADIUS state machine for each User-Name

It supersedes the entries of `bugs/radius/` about the order of requests, `Class`, session limits and database outages, and "The
library" of [radius.md](radius.md).

## Problem

Two threads, one for authorization and one for accounting, shared seven sets and a map (`SessionLimits`) to guess whether a Start
could go. Six timeouts released a Start without its answer. 27 bugs had this cause, and the tests contradicted each other: some
demanded a Start during an outage of authorization, and others demanded that answer's `Class` in it. Separately, four rejections
suspended a subscriber, so a failed database suspended everybody, and a session limit was recognized only by FreeRADIUS's English text.

## The order

| Option | Verdict |
|---|---|
| One request in flight for each name, with one long deadline for the answer | Rejected. A silent accounting port would block each suspension, and any deadline brings the wrong `Class` back. |
| Only the oldest session asks, after the previous Stop | Rejected. In an outage of accounting, later sessions would get no settings, and all would share one `Class`. |
| One object for each name, with one pending Access-Request and one pending record | Chosen. A session stores `awaits_answer` until it has its `Class`, and no timer ends that. |

The leader fences every write, also those of the accounts. A failed compare-and-swap then always means another leader, so the code
that merged two leaders' accounts is gone.

A Start waits for the Stop of a removed subscriber with the same name. It overtakes only after three failures of that Stop during
which a server answered other records. That replaced timeouts of 30 s and 20 minutes. One such failure is not enough, because the
attempts at both ends of an outage look the same.

## Rejections

A closed account, a session limit and a failed database give the same packet.

- **Database.** Four rejections count, 3 s apart, and each but the first needs an acceptance of another account by the same server
  since the previous one. One control for all four would let two short outages suspend. The control is only another account's periodic
  request made due, so it also works if every account has a session limit and must be split first.
- **Realms.** The control is of the same realm if that has another valid account, and otherwise any account. Treating a realm with one
  account like a group with one would let an outage suspend everybody whose name is an e-mail address.
- **Limit.** The session is split: Stop, Access-Request, Start. With FreeRADIUS's text the account is known to be valid, so the split
  waits until the session is one interval old, and a new leader splits nothing.
- **Limit while accounting is silent.** No Stop can be delivered, so the two cannot be told apart. Waiting would let a closed account run
  for the whole outage. The account records the text of a rejection that a Stop has cured, and only that text waits. An account
  whose limit has not shown yet, with an unknown text, is suspended until its Stop arrives.

## The service of an answer

Unknown attributes are found by a list of the harmless ones, because no list of blocking ones can be complete. The default blocks are
whole values, not substrings: `Filter-Id = block-smtp` is for subscribers who pay. An address of Splynx's reject pools blocks only if no
pool has it, or the upgrade would suspend a provider that uses 10.250.0.0/16 itself.

FreeRADIUS hashes `NAS-Port` into its session key. Adding that attribute to an open session would bill it in two rows, so each session
records whether it has it.

Debian's FreeRADIUS 3.2.1 sends no Message-Authenticator. Requiring one rejected the unchanged server, and never requiring one would
have weakened the groups that have it. The default requires it once a server has sent one with the same code.

## The codec

libfreeradius-radius has no stable interface, its header needs PCRE 1, which Debian 13 lacks, and its signature of a CoA response had to
be corrected through its internal fields. radcli and libkrad still lack what [radius.md](radius.md) says. The codec is now about 250 lines
on OpenSSL's MD5, against 167 for the wrapper, with a table of 60 attributes. RFC 2865's example, `radclient` and FreeRADIUS check it.

## Wrong guesses

- The retry of a waiting session had the priority of all retries. Behind 6,000 ignored offline subscribers it got no request within 120 s,
  and with the priority of periodic requests after 117 s. Such retries have a quarter of the requests to themselves.
- The seeded test first demanded that no Start of a removed subscriber follows its successor's. Bytes that are counted late make that
  impossible.
- Only an Interim-Update that had failed on a server led to a repeated Stop. In seed 903003591 a paused server answered the first copy,
  and applied the third after the Stop. Any retransmission counts.
- Confirmed rejections outlasted an outage. In seeds 911004566 and 914004938 a closed account had three, was opened during a pause of
  the server, and was suspended by one more from a failed database. An unanswered request resets the count.
- A planted defect that sent a record before its account was stored passed 300 seeds, until the leader crashed right after a request.

## Evidence

`RadiusRandomFaults` passed 52,000 new cases: 6,500 from each of the seeds 921000000, 922000000, ... 928000000. Two earlier runs of
that size found the two bugs above. CI's 300 seeds detect eight of nine planted defects, such as an early Start or a missing control.
The ninth, a forgotten limit, has a case of its own in `LeaderTest`.

## Limits

The servers that have left an Interim-Update unanswered are stored when the request ends, because storing them before each update would double the
ledger's writes. A leader that fails before that forgets them. Such a copy can only follow the Stop if its server is still silent, so the next leader adds each server
that is silent during its first record of an inherited session. The random test lost its exemption for this. A paused backup stayed unknown if the first server answered again by then, so a session's record
now gets a mark before its first update goes to a backup. That is one more write for each session and failure of the first server.
