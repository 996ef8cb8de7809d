/* The lease of one shard. Gateway 0 holds it and gateway 1 is its standby. Either may pause between any two steps, and
 * a message or a commit's result may be delayed for any time. The clock ticks between any two steps.
 *
 * Invariant: the core receives no packet from gateway 0 after one from gateway 1. */

#define LEASE 2
#define END_TIME 7
#define NO_TIME 255

byte clock;

/* The ledger's record. */
byte holder;
bool has_standby;
byte revision;

/* The send times of the heartbeat and the grant in flight. */
byte heartbeat = NO_TIME;
byte grant = NO_TIME;

bool has_successor_written;

active proctype Clock() {
  do
  :: atomic { clock < END_TIME -> clock++ }
  :: break
  od
}

active proctype Holder() {
  bool known_standby;
  byte known_revision;
  /* A commit that toggles has_standby: 0 none, 1 sent, 2 applied, 3 failed. */
  byte commit;
  byte commit_count;
  byte lease_end;
  /* The kernel's deadline of a write that has passed the holder's own check, or 0. */
  byte deadline;
  bool is_leased;
end:
  do
  :: heartbeat = clock
  :: atomic { grant != NO_TIME -> lease_end = grant + LEASE; grant = NO_TIME }
  :: atomic { commit == 0 && commit_count < 3 -> commit = 1; commit_count++ }
  :: atomic {
       commit == 1 ->
       if
       :: revision == known_revision -> has_standby = !known_standby; revision++; commit = 2
       :: else -> commit = 3
       fi
     }
  :: atomic { commit == 2 -> known_standby = !known_standby; known_revision++; commit = 0 }
  :: atomic {
       deadline == 0 ->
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
     /* The holder has one thread, so it takes no other step before the write. */
     atomic {
#ifdef WITHOUT_DEADLINE_FILTER
       assert(deadline == 0 || !has_successor_written);
#else
       assert(clock >= deadline || !has_successor_written);
#endif
       deadline = 0
     }
  od
}

active proctype Standby() {
  bool is_named;
  byte known_revision;
  byte last_grant;
end:
  do
  :: atomic { is_named = has_standby; known_revision = revision }
  :: atomic { heartbeat != NO_TIME -> grant = heartbeat; heartbeat = NO_TIME; last_grant = clock }
  :: is_named && clock >= last_grant + LEASE ->
     atomic {
       if
       :: revision == known_revision -> holder = 1; has_standby = false; revision++
       :: else
       fi
     };
     if
     :: holder == 1 -> has_successor_written = true; break
     :: else
     fi
  od
}
