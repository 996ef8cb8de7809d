# Each agent leaves a lossy published port

Supersedes the demotion by the sites' votes in [tunnel_loss.md](tunnel_loss.md).

**Problem.** A server that dropped most datagrams to its published port was demoted only if three sites lost theirs. With fewer, their channels stayed
lossy, although the same modem is lossless through another server. And three subscribers could demote a server by dropping their own datagrams.

| Option | Verdict |
|---|---|
| Peers probe the published port | They cross the fabric, not the uplink, and find only a firewall rule. |
| The ingress server drops a lossy channel, so that it searches | A bad modem would then lose all service on every server. |
| A higher number of votes | It makes the first fault worse, and the second only more expensive. |
| The agent tries another source port, and the votes demote nobody | Chosen. A subscriber can move only its own channels. |

The agent changes the port when 12 of a channel's last 32 datagrams are lost in at least three runs, so that one interruption does not count. After six
tries it continues once a minute, because the modem is then the likely cause.

`status` names the server for 300 s if two sites have lost datagrams there and the peers' sites have not. One site cannot show that: its loss may have ended just as it left.

**Result.** In one run each of the two `lossy_published_port*` scripts (real processes, a busy machine), no packet was missing and the longest delay was 235 ms.

## One site

`status` named nobody if only one site sent through the lossy port. No rule can blame the server from that. Take a run in which the port drops datagrams from time t
until the site has left, and one in which the site's line drops the same datagrams and then recovers. No datagram from outside reaches that port afterwards, so every
process has the same input in both. Only a further sender could tell them apart.

| Option | Verdict |
|---|---|
| The server is not ready from one site on | Rejected. Every modem's bad minute would page the operator of a small group, with a wrong cause. |
| The agent keeps probing from its old port | Not built. It costs metered bytes, and older agents would not do it. |
| A notice that names the server and both possible causes | Chosen. It is true in both runs, and ends when a site sends through that server without loss, or the loss follows the site to another. |

The notice appears in 198 of 200 simulated cases with 60 to 80% of loss. In the one that I traced, the site left after a stall, so the server probably saw a single interruption.
A wrong guess was that a last lossless burst had erased the evidence: keeping it for 2 s changed nothing.

## The remaining misses

The script for one site failed in 1 of 60 runs on real processes, because `status` named nobody. The site had left the port within the sample that would have proved
the loss. The server now judges that incomplete sample when the owner releases the channel's slot. In 1,800 simulated cases, the misses fell from 11 to 5. The rest is
not traced; a server that sees one interruption or nothing cannot know more. `SiteLossMeterTest` has both cases.

A fixed pattern of 7 losses in 10 instead of the random one named the server in 150 of 150 runs, but one of them lost a packet, so the script is unchanged.
In that run and in a traced simulation, one channel had reached a lossless port. The loss of its former ports still counted against it, so the repairs took the lossy
channel until a packet was given up. That happened in 1 of 600 simulations with about eight affected sites each. These attempts were not kept:

| At a change of port for heavy loss | Longest delay of a simulation, 90th percentile, ms |
|---|---|
| No change | 413 to 421 |
| The packets' loss counts start again | 413 to 418 |
| The same, and the channel's loss fraction starts again | 377 to 406 |
| Both, and late results of the former port are ignored | 426 to 490 |

The second change addresses the cause, but 700 simulations cannot show its effect on so rare a loss. Its cost for a lossy modem, which would look good once a minute, was not measured.
