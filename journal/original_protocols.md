# Where stackbond departs from SGBP, L2F and RFC 1990

## SGBP

| SGBP | stackbond | Why |
|---|---|---|
| A stack group of peers shares a password. | The same, with a group key. | |
| Membership is configured on each server. | Servers register in the ledger. | An eviction must be a fact that a commit can depend on. |
| The server that takes a call queries all members. | A coordinator per partition queries, once for many bundles. | Concurrent dials merge into one auction, and the cost per join does not grow with the group. |
| Seed bids `default`, `offload`, `forward-only` and a number | The same settings. Under `default`, load counts for more than having the first channel. | Bundles stay evenly spread. |
| The highest bid is the owner. | The highest bid may try to commit. | A paused owner looks like no owner. |
| An owner's failure drops the calls. | The session moves to a new owner. | The address and the stream survive. |

## L2F (RFC 2341)

| L2F | stackbond | Why |
|---|---|---|
| One UDP tunnel per peer multiplexes many links. | The same, with many records per datagram. | |
| A session is opened per link and named by a multiplex identifier. | Each datagram names its bundle, channel and owner. | A channel survives NAT rebinding and ECMP rehashing with no new join. |
| A constant 32-bit key | Authenticated encryption and a replay window | The key is a cookie and not a MAC. |
| An 8-bit sequence number; reordered packets are dropped. | No order in the tunnel; the ends number and repair datagrams. | Loss between two live servers must not lose a packet. |
| Replies return through the tunnel. | Directly where possible | Most bytes are downstream. |
| A close reason goes to the access server. | An authenticated refusal goes to the site. | |

## PPP Multilink (RFC 1990)

| RFC 1990 | stackbond | Why |
|---|---|---|
| A 12- or 24-bit number per fragment, with begin and end flags | A 64-bit number per packet; a fragment has an offset. | A gap of fragments does not say how many packets were lost. |
| M is the minimum over links of the latest number received. | M is the minimum over live channels of the sender's floor. | Repair and reordering break the rule that numbers rise on each link. |
| A null fragment advances M and uses a number. | An idle channel repeats the floor and uses none. | A lost null fragment would count as lost data. |
| No repair | Repair on any channel | |
| No timeout is given, and implementations skip on a full buffer. | `gap_timeout`; a window prevents a full buffer. | A gap is skipped for two stated reasons only. |
| Links match by endpoint discriminator and name. | Channels match by session key. | A discriminator can be forged. |
