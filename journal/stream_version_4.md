# Stream records with a size

## Problem

In stream version 3 a record was a type byte and its fields. A reader could not skip what it did not know, so an unknown
record closed the connection. Five fixes had therefore hidden new messages inside old ones, such as a `WriteBound` behind a
`progress` signal and a request for a notice as a vote for shard 0. One counter bug had stayed open for want of a new record.

## Options

| Option | Cost | Result |
|---|---|---|
| Negotiate the version through the ledger, and keep version 3 for one release | Every record of the counters and the handover exists twice, and so does the code behind it. | Rejected: that code is what the release deletes. |
| A 16-bit size | 2 bytes per record | Rejected: a `Handover` lists up to 65,535 bundles, which is 256 kB. |
| A varint size | 1 or 2 bytes | Not built: the writer needs the size before the header, and the reader gets a branch per packet. |
| An 8-bit type and a 24-bit size in one word | 3 more bytes per record, which is 0.2% of a full packet | Chosen. |

A reader skips unknown types and the bytes behind the fields that it knows. A later release cannot read a *shorter* record, so
it adds a record type in place of a field that an earlier release would not send.

## The one common restart

`tests/compatibility/upgrade_test.py` starts the programs of eae0d1e on three hosts, and follows the changelog while a site with
that release's agent sends and receives 200 packets a second. The first run stalled both directions for 6.6 s (real processes,
beside other work). 22 upstream packets that were in flight and not acknowledged were counted as lost. Until this change the test had run the current programs
with the old files, so CI never met an old agent or host. `make earlier-releases` builds them from the history in about 15 CPU-minutes.
