/* Bid, commit, fence, moves after a stall, planned moves and session replacement for one bundle.
 *
 * No step reads a clock, and any process may stop for any time between two steps. That covers paused owners, paused
 * coordinators and delayed messages. Each WITHOUT_* macro removes one mechanism, and Spin must then find a violation.
 */

#define SERVER_COUNT 2
#define COORDINATOR_COUNT 2
#define MAX_EPOCH 3
#define MAX_PACKET_COUNT 1
#define MAX_SESSION_COUNT 2
#define UNKNOWN_POSITION 255

#define to_bit(session) (1 << (session))
/* An owner is named by its incarnation, which is never 0. */
#define is_evicted(incarnation) (((evicted_incarnations >> (incarnation)) & 1) == 1)

typedef BundleRecord {
  byte epoch;
  byte owner;
  byte session;
  /* A bit set of sessions. */
  byte pending_sessions
}

/* The ledger. */
BundleRecord ledger;
byte evicted_incarnations;

/* Each coordinator's award in progress: the epoch to commit, or 0. */
byte award_epochs[COORDINATOR_COUNT];
#ifdef WITHOUT_MOVE_REVISION
bool is_unconditional[COORDINATOR_COUNT];
#define is_award_current(index) (is_unconditional[index] || award_epochs[index] == ledger.epoch + 1)
#else
#define is_award_current(index) (award_epochs[index] == ledger.epoch + 1)
#endif

/* The epoch of the operator's latest fence while it is above fence_epoch, or 0. */
byte operator_epoch;

/* The gateway. */
byte fence_epoch;
byte fence_owner;
/* The incarnation whose trunk holds the current term, or 0. */
byte trunk_owner;
byte gateway_session;
byte gateway_position;
/* The session in the ledger when the gateway started. A predecessor may have served it. */
byte initial_session;
bool has_gateway_restarted;

/* The agent. */
byte agent_session;
byte numbered_count;
bool has_agent_rebooted;
/* Sessions whose confirmation was sent. The network may deliver a confirmation at any later time. */
byte confirmed_sessions;
byte session_count;

/* What the observer at the core remembers. */
byte epoch_users[MAX_EPOCH + 1];
byte core_epoch;
byte core_positions[MAX_SESSION_COUNT + 1];

inline write_to_core(packet_epoch, packet_session, sequence) {
  assert(packet_epoch >= core_epoch);
  assert(sequence >= core_positions[packet_session]);
  core_epoch = packet_epoch;
  core_positions[packet_session] = sequence + 1
}

inline raise_fence(new_epoch, new_owner) {
  fence_epoch = new_epoch;
  fence_owner = new_owner;
  operator_epoch = (operator_epoch > new_epoch -> operator_epoch : 0);
#ifndef WITHOUT_FENCE
  trunk_owner = 0
#endif
}

/* Makes `new_session` the live session. The agent's session must not be the one that it replaces. */
inline replace_session(new_session) {
  assert(agent_session == 0 || ledger.session != agent_session);
  ledger.session = new_session;
  ledger.pending_sessions = 0
}

/* The outcome of bidding is arbitrary here: any server may win, and both coordinators may award at once. A stall may be
 * reported at any time, rightly or wrongly, so an award does not require that the owner was evicted. */
proctype coordinator(byte index) {
end:
  do
  :: d_step { award_epochs[index] == 0 && ledger.epoch < MAX_EPOCH ->
       award_epochs[index] = ledger.epoch + 1 }
  /* An operator's change fences the owner. */
  :: d_step { index == 0 && ledger.owner != 0 && ledger.epoch < MAX_EPOCH ->
       ledger.epoch++;
       ledger.owner = 0;
       operator_epoch = ledger.epoch }
  /* An owner accepts a pending session before it commits it, so the session can be lost. */
  :: d_step { index == 0 && ledger.pending_sessions != 0 -> ledger.pending_sessions = 0 }
  od
}

inline install_epoch() {
  epoch = ledger.epoch;
  session = ledger.session;
  is_claimed = false;
  position = UNKNOWN_POSITION;
  assert(epoch_users[epoch] == 0 || epoch_users[epoch] == incarnation);
  epoch_users[epoch] = incarnation
}

inline drop_bundle() {
  epoch = 0;
  session = 0;
  is_claimed = false;
  position = UNKNOWN_POSITION
}

/* The winner of a stall or a planned move repeats a failed compare-and-swap while the record has the awarded epoch. This
 * step stands for the last attempt, and allows it to every winner. */
inline commit_award(coordinator_index) {
  if
#ifdef WITHOUT_COMPARE_AND_SWAP
  :: !is_evicted(incarnation) ->
#else
  :: !is_evicted(incarnation) && is_award_current(coordinator_index) ->
#endif
     ledger.epoch = award_epochs[coordinator_index];
     ledger.owner = incarnation
  :: else
  fi;
  /* The result may be lost, so the server learns the outcome from a later read. */
  attempted_epoch = award_epochs[coordinator_index];
  award_epochs[coordinator_index] = 0
}

inline claim_bundle() {
  if
  :: epoch > fence_epoch -> raise_fence(epoch, incarnation)
  :: else
  fi;
  if
#ifndef WITHOUT_FENCE
  :: epoch < fence_epoch || incarnation != fence_owner -> drop_bundle()
#endif
  :: else ->
     if
     :: gateway_session == 0 && position != UNKNOWN_POSITION -> gateway_position = position
     :: else ->
        if
        :: gateway_session != session -> gateway_position = (session == initial_session -> UNKNOWN_POSITION : 0)
        :: else
        fi
     fi;
     gateway_session = session;
     trunk_owner = incarnation;
     position = gateway_position;
     is_claimed = true
  fi
}

proctype server(byte incarnation) {
  byte attempted_epoch;
  /* The installed epoch, or 0. */
  byte epoch;
  byte session;
  /* The next upstream sequence number to send to the gateway. */
  byte position = UNKNOWN_POSITION;
  bool is_claimed;
end:
  do
  :: d_step { award_epochs[0] != 0 && attempted_epoch == 0 -> commit_award(0) }
  :: d_step { award_epochs[1] != 0 && attempted_epoch == 0 -> commit_award(1) }
  :: d_step { attempted_epoch != 0 ->
       if
       :: ledger.epoch == attempted_epoch && ledger.owner == incarnation && epoch < attempted_epoch -> install_epoch()
       :: else
       fi;
       attempted_epoch = 0 }

  /* A join request, fresh or replayed. Only a fresh one gives the agent the secret. */
  :: atomic { ledger.owner == incarnation && epoch == ledger.epoch && epoch < MAX_EPOCH &&
              session_count < MAX_SESSION_COUNT ->
       session_count++;
#ifdef WITHOUT_PENDING_SESSION
       replace_session(session_count);
       ledger.epoch++;
       install_epoch();
#else
       ledger.pending_sessions = ledger.pending_sessions | to_bit(session_count);
#endif
       if
       :: agent_session == 0 ->
          agent_session = session_count;
          confirmed_sessions = confirmed_sessions | to_bit(session_count)
       :: skip
       fi }

  /* A confirmation, fresh or replayed, commits a new epoch. */
  :: atomic { ledger.owner == incarnation && epoch == ledger.epoch && epoch < MAX_EPOCH &&
              (ledger.pending_sessions & confirmed_sessions) != 0 ->
       if
       :: (ledger.pending_sessions & confirmed_sessions & to_bit(1)) != 0 -> replace_session(1)
       :: (ledger.pending_sessions & confirmed_sessions & to_bit(2)) != 0 -> replace_session(2)
       fi;
       ledger.epoch++;
       install_epoch() }

  :: d_step { session != 0 && !is_claimed -> claim_bundle() }
  /* The trunk broke, and the owner claims again. */
  :: d_step { is_claimed && has_gateway_restarted && trunk_owner != incarnation -> is_claimed = false }

  /* Without a position, the owner skips everything that the agent has numbered. */
  :: d_step { is_claimed && position == UNKNOWN_POSITION && session == agent_session ->
       position = numbered_count;
       if
       :: trunk_owner == incarnation -> gateway_position = position
       :: else
       fi }

  /* An upstream packet. The owner may hold packets of a session that the agent has left. */
  :: d_step { is_claimed && position < (session == agent_session -> numbered_count : MAX_PACKET_COUNT) ->
       if
       :: trunk_owner == incarnation && position == gateway_position ->
          write_to_core(epoch, session, position);
          gateway_position++
       :: else
       fi;
       position++ }

  /* The award of a planned move comes from the record that the owner has installed, so it equals a coordinator's award
   * that was delayed. The owner keeps forwarding until it is fenced. */
#ifdef WITHOUT_MOVE_REVISION
  :: d_step { is_claimed && award_epochs[0] == 0 && epoch < MAX_EPOCH ->
       award_epochs[0] = epoch + 1;
       is_unconditional[0] = true }
#endif

  /* A coordinator tells a stalled owner that it was replaced, or an owner that an operator has fenced it. */
  :: d_step { epoch != 0 && ledger.epoch > epoch && ledger.owner != incarnation -> drop_bundle() }

  /* A server gives up an idle bundle, or finds that it lacks one, and then clears the record that names it. */
  :: d_step { ledger.owner == incarnation && attempted_epoch == 0 && !is_evicted(incarnation) ->
       drop_bundle();
       ledger.owner = 0 }

  /* The failure detector may evict a healthy server. */
  :: d_step { ledger.owner == incarnation && !is_evicted(incarnation) ->
       evicted_incarnations = evicted_incarnations | to_bit(incarnation) }
  /* The server restarts, or learns of its eviction, and returns under a new incarnation. */
  :: d_step { is_evicted(incarnation) && incarnation <= SERVER_COUNT ->
       incarnation = incarnation + SERVER_COUNT;
       attempted_epoch = 0;
       drop_bundle() }
  od
}

active proctype gateway() {
end:
  do
  /* The watch on the ledger lags by any amount. */
  :: d_step { ledger.epoch > fence_epoch -> raise_fence(ledger.epoch, ledger.owner) }
  /* The operator's command tells the gateway, after any delay. */
  :: d_step { operator_epoch > fence_epoch -> raise_fence(operator_epoch, 0) }
  :: d_step { !has_gateway_restarted ->
       has_gateway_restarted = true;
       trunk_owner = 0;
       gateway_session = 0;
       gateway_position = 0;
#ifdef WITHOUT_LEDGER_READ
       fence_epoch = 0;
       fence_owner = 0
#else
       raise_fence(ledger.epoch, ledger.owner);
       initial_session = ledger.session
#endif
     }
  od
}

active proctype agent() {
end:
  do
  :: d_step { agent_session != 0 && numbered_count < MAX_PACKET_COUNT -> numbered_count++ }
  :: d_step { agent_session != 0 && !has_agent_rebooted ->
       has_agent_rebooted = true;
       agent_session = 0;
       numbered_count = 0 }
  od
}

init {
  atomic {
    run coordinator(0);
    run coordinator(1);
    run server(1);
    run server(2)
  }
}
