# Enrolment with one-time tokens

## Problem

Each of 40,000 routers needed a key and a configuration made by hand at the ISP, and the private key had to be copied to
the site. Enrolment must add nothing to the packet path or to a join.

## Options

| Option | Verdict |
|---|---|
| The token is the site's private key | Not built. It is no one-time secret, and the ISP's list stays a list of all keys. |
| An HTTPS service | Not built. It needs a second public address, certificates and a TLS client with a right clock on the router. |
| A join that also carries the token | Not built. The coordinator, the auction and the owner would all have to know about it. |
| A new datagram type with a MAC under the group key | Not built. It refuses forgeries without a ledger read, but needs its own flood protection, and a rotation of the group key would void 40,000 printed tokens. |
| A request with the shape of a join, answered by the ingress server | Chosen. Noise IK proves the new key and encrypts the secret, the payload of a join has exactly 16 bytes, and the workers' limits and cookies apply unchanged. |

The price is that a wrong token costs one ledger read. Each server allows 100 per second, so a subscriber who floods
can delay enrolments but not joins. At that rate 24 servers enrol 40,000 sites in 17 s (calculated).

The token's state is in the subscriber's record and not under a key of its own. A restore takes records from the
running servers, and would otherwise make a used token valid again.

## What was wrong at first

The first design deleted the hash at its use. A router that missed the reply then got `wrong_token` for its repeat, and a
used token could not be told from a wrong one. The hash now stays, and a repeat with the registered key succeeds. For the
same reason the router stores its key before it sends the request.
