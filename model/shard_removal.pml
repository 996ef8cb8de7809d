/* An operator removes a group's only gateway, which still runs and needs no votes while its probes return.
 * A tick is one second. At any time the holder may pause, lose or regain the ledger, and each router may gain or lose
 * the holder's preferred route and the successor's route.
 *
 * Invariant: the holder writes nothing after the successor has begun to serve. */

#define CONFIRMATION_DURATION 3
#ifdef WITHOUT_LONGER_PROOF
#define PROOF_DURATION 2
#else
#define PROOF_DURATION 4
#endif

bool is_replaced;
/* For each router. */
bool has_holder_route[2];
bool has_successor_route[2];

bool is_holder_serving = true;
bool is_paused;
bool has_ledger;
/* In ticks, up to CONFIRMATION_DURATION. */
byte confirmation_age;
/* A read of the record, which has seen the holder's tenure and began `read_age` ticks ago. */
bool is_reading;
byte read_age;

bool is_successor_serving;
/* For how many ticks each router has returned the successor's probes without a gap. */
byte proof_age[2];

#define uses_successor(router) (has_successor_route[router] && (is_successor_serving || !has_holder_route[router]))
#define uses_holder(router) (has_holder_route[router] && !uses_successor(router))

#ifdef WITHOUT_EVERY_ROUTER
#define has_proof (proof_age[0] == PROOF_DURATION)
#else
#define has_proof (proof_age[0] == PROOF_DURATION && proof_age[1] == PROOF_DURATION)
#endif

#ifdef WITHOUT_READ_AFTER_EXPIRY
#define may_use_probe true
#else
#define may_use_probe (confirmation_age < CONFIRMATION_DURATION)
#endif

#ifdef WITHOUT_CLOCK
#define does_holder_count !is_paused
#else
#define does_holder_count true
#endif

inline raise(age, limit) {
  if :: age < limit -> age++ :: else fi
}

inline change_route(has_route, router) {
  has_route = !has_route;
  if :: !uses_successor(router) -> proof_age[router] = 0 :: else fi
}

inline probe_router(router) {
  if :: uses_successor(router) -> raise(proof_age[router], PROOF_DURATION) :: else fi
}

init {
end:
  do
  :: atomic { if :: does_holder_count -> raise(confirmation_age, CONFIRMATION_DURATION) :: else fi;
              raise(read_age, CONFIRMATION_DURATION); probe_router(0); probe_router(1) }
  :: is_paused = !is_paused
  :: has_ledger = !has_ledger
  :: atomic { change_route(has_holder_route[0], 0) }
  :: atomic { change_route(has_holder_route[1], 1) }

     /* The holder. */
  :: atomic { !is_paused && may_use_probe && (uses_holder(0) || uses_holder(1)) -> confirmation_age = 0 }
  :: atomic { !is_paused && has_ledger && !is_reading ->
              if :: is_replaced -> is_holder_serving = false :: else -> is_reading = true; read_age = 0 fi }
  :: atomic { !is_paused && is_reading -> is_reading = false;
              if :: read_age < confirmation_age -> confirmation_age = read_age :: else fi }
  :: atomic { is_holder_serving && confirmation_age < CONFIRMATION_DURATION -> assert(!is_successor_serving) }

     /* The successor. */
  :: is_replaced = true
  :: atomic { is_replaced -> change_route(has_successor_route[0], 0) }
  :: atomic { is_replaced -> change_route(has_successor_route[1], 1) }
  :: atomic { has_proof -> is_successor_serving = true }
  od
}
