# The parts of a link

## Problem

`Link::State` had 69 methods in six files, for both roles, with `is_agent()` branches in most of them. The scheduler wrote into the
channels that it ranked, so no test could call it alone. Every later change, for speed or for bonding, had to go through this class.

## Options

| Option | Verdict |
|---|---|
| Role objects that a role-free connection holds by pointer | Not built. It adds a pointer to follow for each cold bundle, and the public functions of both roles stay on one class. |
| A base class for what both ends do, and a derived class per role | Chosen. `OwnerLink` has no `close_channel()` and `AgentLink` no `start_flush()`, so a wrong call does not compile. The owner's link now sits inside its bundle, which removes one pointer. |

`Connection` opens, seals and routes frames. `DataSender` and `DataReceiver` have one direction each. `AgentPathManager` and
`OwnerPathManager` have the probes, port changes and relay requests. `make_schedule()` is a pure function of channel snapshots.

## How the behaviour was pinned

The links run in virtual time and their dynamics are chaotic, so any change of behaviour shows in the figures. Five `link_bench`
experiments and twelve random simulations printed the same 524 lines before and after the split (e51819b). The direct tests of the
scheduler and the rate controller came afterwards, because the old code could not be called that way.

A channel's state is still several independent facts: open at this end, configured at the agent, joined in this term, stalled, and
probing. One enumeration for them would have about a dozen values.
