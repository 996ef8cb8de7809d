/* Which side of a partition serves a shard, with the rules of src/gateway/shard/shard_lease.h, src/group/failure_detector.h
 * and src/group/side_arbiter.h. shard_lease.pml checks the safety. Each side has a gateway. At any tick of 250 ms the
 * servers may split or reunite, and each side may lose or regain its power and the ledger. Both can have the ledger.
 * One side may be *idle*: it is drained or lacks the core, so it could carry no traffic.
 * While nothing else is wrong, the fifth server may leave or join.
 *
 * 1. From 3 s after the latest change, the shard is served if a side that is not idle has the ledger and over a third of
 *    the servers. Nobody is evicted any more, and the shard stays where it is.
 * 2. A holder that reaches two thirds of the servers has a lease, unless it has given up its witnesses while it was
 *    outside the serving side. */

#define LIMIT 12
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_OVER_A_THIRD(set, all) (3 * COUNT((set) & (all)) > COUNT(all))
#define IS_OVER_HALF(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define IS_TWO_THIRDS(set, all) ((all) != 0 && 3 * COUNT((set) & (all)) >= 2 * COUNT(all))

/* The faults. Without a partition both sides have all servers. A side without power has none. */
byte servers[2] = 31;
bool has_power[2] = true;
bool has_ledger[2] = true;
/* It is 2 if no side is idle. */
byte idle_side = 2;
byte age = LIMIT;

/* The ledger. */
byte registered = 31;
byte members = 31;
bit holder;
byte witnesses = 31;
bool is_ledger_voter;

/* In ticks: for how long a side's members have missed others, its challenge has had no answer, and its gateway has
 * missed the holder; and for how long the holder still waits for its predecessor's lease. */
byte silence[2];
byte challenge[2];
byte holder_silence[2];
byte wait;
bool was_outside;
bit side;

#define is_connected (servers[0] == servers[1] && has_power[0] && has_power[1])
#define own_members (servers[side] & members)
#define first_member (members & -members)
#define is_on_serving_side (IS_OVER_A_THIRD(servers[side], registered) && IS_OVER_A_THIRD(servers[side], members))
#define has_lease (has_power[holder] && \
                   (IS_TWO_THIRDS(servers[holder], witnesses) || (is_ledger_voter && has_ledger[holder])))
#define is_idle(index) (idle_side == index && !is_connected)
#define is_qualified(index) (!is_idle(index) && has_ledger[index] && IS_OVER_A_THIRD(servers[index], registered))

#define is_larger_side (IS_OVER_HALF(servers[side], members) || \
                        (2 * COUNT(own_members) == COUNT(members) && (servers[side] & first_member)))
#define eviction_delay (is_idle(side) -> 7 : (is_larger_side -> 1 : (IS_OVER_A_THIRD(servers[side], members) -> 2 : 4)))
#ifdef WITHOUT_IDLE_SIDE_YIELDING
#define is_yielding false
#else
#define is_yielding (is_idle(1 - side) && is_qualified(side))
#endif

inline change_faults() {
  if
  :: servers[0] = 31; servers[1] = 31
  :: servers[0] = 1; servers[1] = 30
  :: servers[0] = 3; servers[1] = 28
  :: servers[0] = 7; servers[1] = 24
  :: servers[0] = 30; servers[1] = 1
  fi;
  if
  :: has_power[0] = true; has_power[1] = true
  :: has_power[0] = false; has_power[1] = true; servers[0] = 0
  :: has_power[0] = true; has_power[1] = false; servers[1] = 0
  fi;
  if :: has_ledger[0] = has_power[0] :: has_ledger[0] = false fi;
  if
  :: is_connected -> has_ledger[1] = has_ledger[0]
  :: else -> if :: has_ledger[1] = has_power[1] :: has_ledger[1] = false fi
  fi;
  if :: idle_side = 0 :: idle_side = 1 :: idle_side = 2 fi;
  age = 0
}

inline evict_servers() {
  if
  :: own_members != 0 && own_members != members ->
     silence[side] = (silence[side] < 7 -> silence[side] + 1 : 7);
     if
     :: has_ledger[side] && silence[side] >= eviction_delay -> assert(age < LIMIT); members = own_members; silence[side] = 0
     :: else
     fi
  :: else -> silence[side] = 0
  fi
}

inline register_servers() {
  if
  :: has_ledger[side] && (servers[side] & registered & ~members) ->
#ifdef WITHOUT_CHALLENGE
     challenge[side] = 0;
#elif defined(WITHOUT_ANSWER)
     challenge[side]++;
#else
     challenge[side] = (has_ledger[1 - side] && (servers[1 - side] & members) && !is_yielding -> 0 : challenge[side] + 1);
#endif
     if
     :: 2 * COUNT(own_members) >= COUNT(members) || challenge[side] == 4 ->
        members = members | (servers[side] & registered); challenge[side] = 0
     :: else
     fi
  :: else -> challenge[side] = 0
  fi
}

inline select_voters() {
  was_outside = !is_on_serving_side;
#ifdef WITHOUT_FIXED_WITNESSES
  witnesses = servers[side] & registered;
#elif defined(WITHOUT_WITNESSES_BESIDE_LEDGER)
  witnesses = (IS_TWO_THIRDS(servers[side], registered) -> registered : 0);
#elif defined(WITHOUT_RELEASE_OF_WITNESSES)
  witnesses = registered;
#else
  witnesses = (is_on_serving_side -> registered : 0);
#endif
#ifndef WITHOUT_LEDGER_VOTE
  is_ledger_voter = !IS_TWO_THIRDS(servers[side], witnesses)
#endif
}

#ifdef WITHOUT_MEMBER_MAJORITY
#define is_holder_missed true
#else
#define is_holder_missed IS_OVER_HALF(servers[side], members)
#endif

inline run_gateway() {
  if
  :: holder == side ->
     holder_silence[side] = 0;
     if :: has_ledger[side] -> select_voters() :: else fi
  :: holder != side && has_power[side] && !is_connected && idle_side != side && is_holder_missed ->
     holder_silence[side] = (holder_silence[side] < 3 -> holder_silence[side] + 1 : 3);
     if
     :: holder_silence[side] == 3 && has_ledger[side] && (witnesses == 0 || IS_OVER_A_THIRD(servers[side], witnesses)) ->
        assert(age < LIMIT);
        holder = side; wait = 2; select_voters()
     :: else
     fi
  :: else -> holder_silence[side] = 0
  fi
}

inline run_side(index) {
  side = index; evict_servers(); register_servers(); run_gateway(); side = 0
}

init {
end:
  do
  :: atomic {
       if
       :: change_faults()
       :: age == LIMIT && is_connected && has_ledger[0] -> registered = registered ^ 16; members = registered
       :: skip
       fi;
       if :: wait > 0 -> wait-- :: else fi;
       if :: run_side(0); run_side(1) :: run_side(1); run_side(0) fi;
       if :: age < LIMIT -> age++ :: else fi;
       assert(age < LIMIT || !(is_qualified(0) || is_qualified(1)) ||
              (has_lease && wait == 0 && !is_idle(holder) && (members & ~servers[holder]) == 0));
       assert(!has_power[holder] || was_outside || !IS_TWO_THIRDS(servers[holder], registered) || has_lease)
     }
  od
}
