/* Two ways in which a holder continues although a commit may replace it. shard_lease.pml has the quorums; here one
 * voter stands for a quorum, and a tick is the duration of a lease.
 *
 * - The successor aborts a handover whose commit is still in flight, and the holder resumes its tenure.
 * - The holder is the only voter, and an operator removes it while it is paused or lacks the ledger. A holder that runs
 *   is assumed to read its record within a tick, or without the ledger a server's vote.
 *
 * Invariant: the holder writes nothing after another gateway has begun to serve. */

mtype = { Serving, Forwarding, Idle, Standby, Acquiring, Aborted };

bool is_only_voter;
/* The ledger. */
bool is_commit_sent;
bool is_replaced;
bool is_lease_listed;

mtype holder = Serving;
bool has_lease;
bool is_paused;
bool lacks_ledger;
bool has_missed_tick;

#ifdef WITHOUT_SERVER_REPORT
#define is_informed (is_replaced && !lacks_ledger)
#else
#define is_informed is_replaced
#endif

mtype successor = Standby;
bool is_voter_following;
bool is_other_serving;

init {
  if :: is_only_voter = true :: skip fi;
  if :: is_only_voter -> lacks_ledger = true :: skip fi;
end:
  do
  :: atomic { has_lease = false; has_missed_tick = has_missed_tick || is_paused;
              is_voter_following = is_voter_following || (is_only_voter && is_replaced);
              if :: is_only_voter && is_informed && !has_missed_tick -> holder = Idle :: else fi }
  :: is_paused = !is_paused

     /* The holder. */
  :: atomic { !is_paused && !is_only_voter && !is_voter_following && holder == Serving -> has_lease = true }
#ifdef WITHOUT_READ_AFTER_PAUSE
  :: atomic { !is_paused && is_only_voter && holder == Serving -> has_lease = true }
#else
  :: atomic { !is_paused && is_only_voter && holder == Serving && !has_missed_tick -> has_lease = true }
#endif
  :: atomic { !is_paused -> has_missed_tick = false; if :: is_informed -> holder = Idle :: else fi }
  :: atomic { holder == Serving && has_lease -> assert(!is_other_serving) }
  :: atomic { !is_only_voter && holder == Serving && successor == Standby -> holder = Forwarding }
#ifdef WITHOUT_ABORT_RECORD
  :: atomic { holder == Forwarding -> holder = Serving }
#else
  :: atomic { holder == Forwarding && successor == Aborted -> holder = Serving }
#endif

     /* The successor in a handover waits for no lease. */
  :: atomic { holder == Forwarding && successor == Standby -> successor = Acquiring; is_commit_sent = true }
  :: atomic { successor == Acquiring && !is_other_serving -> successor = Aborted }
#ifdef WITHOUT_LISTED_LEASE
  :: atomic { is_commit_sent -> is_replaced = true }
#else
  :: atomic { is_commit_sent -> is_replaced = true; is_lease_listed = true }
#endif
  :: atomic { successor == Acquiring && is_replaced -> is_other_serving = true }

     /* Any other acquisition waits for the listed leases. */
  :: atomic { !is_replaced -> is_replaced = true; is_lease_listed = true; successor = Aborted }
  :: atomic { !is_only_voter && is_replaced -> is_voter_following = true }
  :: atomic { is_replaced && (!is_lease_listed || (is_voter_following && !has_lease)) -> is_other_serving = true }
  od
}
