/* The lease and the handover of one shard, with the roles of ShardRole in src/gateway/shard.h. Gateway 0 starts as its
 * holder and gateway 1 as its standby. Either may pause between any two steps, and a message or a commit's result may
 * be delayed for any time. The clock ticks between any two steps.
 *
 * Invariant: the core receives no packet from gateway 0 after one from gateway 1. */

#define LEASE 2
#define END_TIME 7
#define NO_TIME 255

mtype = { Idle, Standby, Acquiring, Holder, Forwarding };

byte clock;

/* The ledger's record. */
byte holder;
bool has_standby;
byte revision;

/* The send times of the heartbeat and the grant in flight, and whether a Handover is in flight. */
byte heartbeat = NO_TIME;
byte grant = NO_TIME;
bool handover;

bool has_successor_written;

active proctype Clock() {
  do
  :: atomic { clock < END_TIME -> clock++ }
  :: break
  od
}

active proctype FirstGateway() {
  mtype role = Holder;
  bool known_standby;
  byte known_revision;
  /* A commit that toggles has_standby: 0 none, 1 sent, 2 applied, 3 failed. */
  byte commit;
  byte commit_count;
  byte lease_end;
  /* The kernel's deadline of the packets that have passed the holder's own check and are not yet written, or 0. */
  byte deadline;
  bool is_leased;
end:
  do
  :: atomic { role == Holder -> heartbeat = clock }
  :: atomic { grant != NO_TIME -> lease_end = grant + LEASE; grant = NO_TIME }
#ifdef WITHOUT_WRITE_BEFORE_PROPOSAL
  :: atomic { role == Holder && commit == 0 && commit_count < 3 -> commit = 1; commit_count++ }
#else
  :: atomic { role == Holder && commit == 0 && commit_count < 3 && deadline != NO_TIME -> commit = 1; commit_count++ }
#endif
  :: atomic {
       commit == 1 ->
       if
       :: revision == known_revision -> has_standby = !known_standby; revision++; commit = 2
       :: else -> commit = 3
       fi
     }
  :: atomic { commit == 2 -> known_standby = !known_standby; known_revision++; commit = 0 }
  :: atomic {
       role == Holder && deadline == 0 ->
#ifdef WITHOUT_PROPOSED_STANDBY
       is_leased = known_standby;
#else
       is_leased = known_standby || commit != 0;
#endif
       if
       :: !is_leased -> deadline = NO_TIME
       :: is_leased && clock < lease_end -> deadline = lease_end
       :: else
       fi;
       is_leased = false
     }
  :: atomic {
       deadline != 0 ->
#ifdef WITHOUT_DEADLINE_FILTER
       assert(!has_successor_written);
#else
       assert(clock >= deadline || !has_successor_written);
#endif
       deadline = 0
     }
     /* A handover settles the unwritten packets. A commit may still be in flight. */
  :: atomic { role == Holder && known_standby && deadline == 0 -> role = Forwarding; handover = true }
  :: atomic { role != Idle && holder != 0 && deadline == 0 -> role = Idle }
  od
}

active proctype SecondGateway() {
  mtype role = Standby;
  bool is_named;
  bool is_handed_over;
  byte known_revision;
  byte last_grant;
end:
  do
  :: atomic { role == Idle -> role = Standby; is_named = has_standby; known_revision = revision }
  :: atomic { role == Standby -> is_named = has_standby; known_revision = revision }
  :: atomic { role == Standby && heartbeat != NO_TIME -> grant = heartbeat; heartbeat = NO_TIME; last_grant = clock }
  :: atomic { role == Standby && handover -> role = Acquiring; is_handed_over = true }
  :: atomic { role == Standby && is_named && clock >= last_grant + LEASE -> role = Acquiring }
  :: atomic {
       role == Acquiring ->
       if
       :: revision == known_revision -> holder = 1; has_standby = false; revision++; role = Holder
       :: revision != known_revision && is_handed_over -> known_revision = revision
       :: else -> role = Idle
       fi
     }
  :: role == Holder -> has_successor_written = true; break
  od
}
