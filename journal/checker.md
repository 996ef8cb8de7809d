# A checker that judges from outside

## Problem

The promises concern 40,000 bundles and up to two million packets per second. The checker must follow every packet, run
beside the system on one machine, and not repeat the logic that it checks.

## Decisions

**Identifier and digest, not sequence numbers.** A downstream packet gets its sequence number inside the owner, after a
fair queue that reorders flows and drops packets, so the core cannot know it. Each packet therefore carries a counter per
site and direction, and the checker keeps a 32-bit digest of each one that is outstanding. Regenerating the payload from
the identifier would need no digest, but cannot cover kernel TCP. Digests alone cannot tell a duplicate from a corrupt
packet without remembering all delivered ones. TCP packets carry the identifier in the IP identification and the urgent
pointer; the 16 bits of the first would wrap in 8 s at 100 Mbit/s.

**Events, not callbacks.** Everything that the checker knows is one `Event` type. The simulator, the real run, the history
file and the unit tests all feed the same code.

**Bounds where the truth is not visible.** When a site loses power, nobody outside knows which of its last packets an
owner saw. The checker computes the lowest and highest loss count that the history allows and requires the counter to be
between them. For a site that is settled at the end, the downstream sum and both upstream counters have equal bounds. A downstream skip is early
only if every packet that could have had the number was offered less than 800 ms before. That never accuses wrongly, but
it can miss an early skip at a site that has an old queue drop outstanding and has delivered nothing recent.

**The ledger is read once, at the end.** A watch would see every epoch, but adds to the etcd CPU time that is being
measured. Instead sites report the owner and epoch in the header of each downstream data datagram. The first design used
only the agent's term events, which is blind to the case that matters: an agent ignores a second owner of its epoch.

## What was wrong at first

Later runs showed these defects in the checker and the workload, not in the service:

- A paused owner that cannot be replaced, because the ledger has no quorum, continues its term. The checker waited for a
  new term for ever.
- A fault of the next owner was charged to the first fault's 3 s.
- Whether a join's server was reachable was judged when the request entered the channel, 300 ms too early on a satellite.
- Emulated sites closed a source port as soon as they took a new one. The agent daemon keeps it open for a while.

## Cost

In a profile of 10,000 sites at 300,000 packets per second, checking each event at once took about 15% of the generator,
spread over functions that each touch one cold structure. See [load_generator.md](load_generator.md).
