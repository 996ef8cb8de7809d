/* The lease of one shard, with the rules of src/gateway/shard/shard_lease.h. Gateway 0 starts as its holder and only voter,
 * and may commit other sets of voters. Gateway 1 can be its standby, and gateway 2 cannot. Either may replace the
 * record at any time. Every process may pause between any two steps, a witness may restart, and a message or a commit's
 * result may be delayed for any time.
 *
 * Invariant: the core receives no packet from gateway 0 after its successor has begun to serve. */

/* The voters beside the holder. A set of them is a bit mask. */
#define STANDBY 0
#define VOTER_COUNT 5
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set, voters) (2 * (1 + COUNT((set) & (voters))) > 1 + COUNT(voters))
#define IS_QUORUM(set, voters) (IS_MAJORITY(set, voters) || (HAS((set) & (voters), STANDBY) && ((set) & (voters)) > 1))

/* The ledger's record. `voters` stays in it as an earlier lease when `holder` changes. */
byte holder;
byte voters;

/* The voters whose latest grant is valid, and those that follow the successor and grant nothing more. */
byte grants;
byte followers;

/* Gateway 0. `commit` is 0 without one in flight, 1 when sent, and 2 when applied. */
byte known_grants;
byte known_voters;
byte proposed_voters;
byte commit;
/* The kernel's deadline of the packets that have passed the holder's own check and are not yet written. */
mtype = { NoPacket, Pending, Expired, Never };
mtype deadline = NoPacket;
bool is_handed_over;

bool is_successor_serving;

/* A tick is the duration of a lease. */
active proctype Clock() {
end:
  do
  :: atomic { grants = 0; known_grants = 0; deadline = (deadline == Pending -> Expired : deadline) }
  od
}

active[VOTER_COUNT] proctype Voter() {
  byte self = 1 << (_pid - 1);
end:
  do
     /* The holder counts from its heartbeat, so a delay or a loss only shortens what it knows. */
  :: atomic { !(followers & self) -> grants = grants | self; known_grants = known_grants | self }
     /* The successor's tenure arrives, from the ledger or in a TenureNotice. */
  :: atomic { holder != 0 -> followers = followers | self }
     /* A late watch, or a gateway without the ledger, then reports gateway 0's tenure. Its revision is lower. The
      * condition is_successor_serving of the next two defects only limits the depth of the search. */
#ifdef WITHOUT_REVISION_ORDER
  :: atomic { is_successor_serving -> followers = followers & ~self }
#endif
     /* A restart. The witness has no revision to compare with until its first linearizable read. */
#ifdef WITHOUT_READ_BEFORE_NOTICE
  :: atomic { is_successor_serving -> followers = followers & ~self; grants = grants | self }
#endif
#ifdef WITHOUT_RESTART_GRANT
  :: atomic { followers & self -> grants = grants & ~self }
#else
  :: atomic { followers & self -> grants = grants | self }
#endif
  od
}

active proctype Holder() {
end:
  do
#ifdef WITHOUT_WRITE_BEFORE_PROPOSAL
  :: atomic { commit == 0 ->
#else
  :: atomic { commit == 0 && deadline == NoPacket ->
#endif
       if :: proposed_voters = 0 :: proposed_voters = 3 :: proposed_voters = 30 :: proposed_voters = 31 fi;
       commit = 1 }
  :: atomic { commit == 1 && holder == 0 -> voters = proposed_voters; commit = 2 }
  :: atomic { commit == 2 -> known_voters = proposed_voters; commit = 0 }
#ifdef WITHOUT_PROPOSED_VOTERS
  :: atomic { !is_handed_over && IS_QUORUM(known_grants, known_voters) ->
#else
  :: atomic { !is_handed_over && IS_QUORUM(known_grants, known_voters) &&
              IS_QUORUM(known_grants, proposed_voters) ->
#endif
       deadline = ((known_voters | proposed_voters) == 0 -> Never : Pending) }
  :: atomic {
       deadline != NoPacket ->
#ifdef WITHOUT_DEADLINE_FILTER
       assert(!is_successor_serving);
#else
       assert(deadline == Expired || !is_successor_serving);
#endif
       deadline = NoPacket
     }
     /* A handover settles the unwritten packets. A commit may still be in flight. */
  :: atomic { deadline == NoPacket -> is_handed_over = true }
  od
}

active proctype Successor() {
  byte possible;
  atomic {
    if
    :: holder = 1; followers = 1 << STANDBY
    :: holder = 2
    fi
  }
end:
  do
  :: atomic {
       /* The voters whose grants may be valid. Gateway 2 does not ask the standby. */
       possible = grants | (31 & ~followers) | (holder == 2) << STANDBY;
#ifdef WITHOUT_STANDBY_QUORUM
       is_successor_serving = is_successor_serving || !IS_MAJORITY(possible, voters);
#endif
       is_successor_serving = is_successor_serving || !IS_QUORUM(possible, voters) || (holder == 1 && is_handed_over);
       possible = 0
     }
  od
}
