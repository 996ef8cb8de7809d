/* The safety of one shard's lease, with the rules of src/gateway/shard/shard_lease.h. shard_sides.pml checks that the
 * shard is served. Gateway 0 starts as its holder, and may commit other voters. A successor may replace the record at
 * any time. Every process may pause between any two steps, a witness may restart, and a message, a read or a commit's
 * result may be delayed for any time.
 *
 * Invariant: the core receives no packet from gateway 0 after its successor has begun to serve. */

/* A set of voters is a bit mask: four witnesses, and the ledger. */
#define WITNESS_COUNT 4
#define WITNESSES 15
#define LEDGER 16
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_TWO_THIRDS(set, voters) (COUNT(voters) > 0 && 3 * COUNT((set) & (voters)) >= 2 * COUNT(voters))
#define IS_QUORUM(set, voters) (IS_TWO_THIRDS(set, voters) || ((set) & (voters) & LEDGER))

/* The ledger's record. `voters` stays in it as an earlier lease when the holder changes. */
bool is_replaced;
byte voters = 7;

/* The witnesses whose latest grant is valid, and those that follow the successor and grant nothing more. */
byte grants;
byte followers;

/* Gateway 0. `commit` is 0 without one in flight, 1 when sent, and 2 when applied. */
byte known_grants;
byte known_voters = 7;
byte proposed_voters = 7;
byte commit;
/* The kernel's deadline of the packets that have passed the holder's own check and are not yet written. */
mtype = { NoPacket, Pending, Expired, NoRead, Started, Answered };
mtype deadline = NoPacket;
mtype read = NoRead;
bool is_handed_over;

/* The successor's commit has applied within the duration of a lease. */
bool is_commit_recent;
bool is_successor_serving;

/* A tick is the duration of a lease. A read counts from its start, so a tick makes it useless. */
active proctype Clock() {
end:
  do
  :: atomic {
       grants = 0; known_grants = 0; is_commit_recent = false;
       deadline = (deadline == Pending -> Expired : deadline);
#ifndef WITHOUT_READ_START_TIME
       read = NoRead
#endif
     }
  od
}

active[WITNESS_COUNT] proctype Witness() {
  byte self = 1 << (_pid - 1);
end:
  do
     /* The holder counts from its heartbeat, so a delay or a loss only shortens what it knows. */
  :: atomic { !(followers & self) -> grants = grants | self; known_grants = known_grants | self }
     /* The successor's tenure arrives, from the ledger or in a TenureNotice. */
  :: atomic { is_replaced -> followers = followers | self }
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
     /* The ledger's vote is a linearizable read of the record. */
  :: atomic { read == NoRead -> read = Started }
#ifdef WITHOUT_LINEARIZABLE_READ
  :: atomic { read == Started -> read = Answered }
#else
  :: atomic { read == Started && !is_replaced -> read = Answered }
#endif
  :: atomic { read == Answered -> read = NoRead; known_grants = known_grants | LEDGER }

#ifdef WITHOUT_WRITE_BEFORE_PROPOSAL
  :: atomic { commit == 0 ->
#else
  :: atomic { commit == 0 && deadline == NoPacket ->
#endif
       if
       :: proposed_voters = 3
       :: proposed_voters = 7
       :: proposed_voters = WITNESSES
       :: proposed_voters = WITNESSES | LEDGER
       :: proposed_voters = LEDGER
       fi;
       commit = 1 }
  :: atomic { commit == 1 && !is_replaced -> voters = proposed_voters; commit = 2 }
  :: atomic { commit == 2 -> known_voters = proposed_voters; commit = 0 }
#ifdef WITHOUT_PROPOSED_VOTERS
  :: atomic { !is_handed_over && IS_QUORUM(known_grants, known_voters) -> deadline = Pending }
#elif defined(WITHOUT_PRESENT_VOTERS)
  :: atomic { !is_handed_over && IS_QUORUM(known_grants, proposed_voters) -> deadline = Pending }
#else
  :: atomic { !is_handed_over && IS_QUORUM(known_grants, known_voters) && IS_QUORUM(known_grants, proposed_voters) ->
       deadline = Pending }
#endif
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

/* The witnesses that follow the successor, and whose last grant has expired. */
#define released (followers & ~grants & voters)
#ifdef WITHOUT_INTERSECTION
#define has_witness_lease_ended (3 * COUNT(released) >= COUNT(voters))
#else
#define has_witness_lease_ended (COUNT(voters) == 0 || 3 * COUNT(released) > COUNT(voters))
#endif
#ifdef WITHOUT_WAIT_AFTER_COMMIT
#define has_ledger_lease_ended true
#else
#define has_ledger_lease_ended (!(voters & LEDGER) || !is_commit_recent)
#endif

active proctype Successor() {
  atomic { is_replaced = true; is_commit_recent = true }
end:
  (has_witness_lease_ended && has_ledger_lease_ended) || is_handed_over -> is_successor_serving = true
}
