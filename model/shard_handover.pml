/* The successor aborts a handover whose commit is still in flight, and the holder resumes its tenure. shard_lease.pml
 * has the quorums; here one voter stands for a quorum, and a tick is the duration of a lease.
 *
 * Invariant: the holder writes nothing after another gateway has begun to serve. */

mtype = { Serving, HandedOver, Idle, Standby, Acquiring, Aborted };

/* The ledger. */
bool is_commit_sent;
bool is_replaced;
bool is_lease_listed;

mtype holder = Serving;
bool has_lease;

mtype successor = Standby;
bool is_voter_following;
bool is_other_serving;

init {
end:
  do
  :: has_lease = false

     /* The holder. */
  :: atomic { !is_voter_following && holder == Serving -> has_lease = true }
  :: atomic { is_replaced -> holder = Idle }
  :: atomic { holder == Serving && has_lease -> assert(!is_other_serving) }
  :: atomic { holder == Serving && successor == Standby -> holder = HandedOver }
#ifdef WITHOUT_ABORT_RECORD
  :: atomic { holder == HandedOver -> holder = Serving }
#else
  :: atomic { holder == HandedOver && successor == Aborted -> holder = Serving }
#endif

     /* The successor in a handover waits for no lease. */
  :: atomic { holder == HandedOver && successor == Standby -> successor = Acquiring; is_commit_sent = true }
  :: atomic { successor == Acquiring && !is_other_serving -> successor = Aborted }
#ifdef WITHOUT_LISTED_LEASE
  :: atomic { is_commit_sent -> is_replaced = true }
#else
  :: atomic { is_commit_sent -> is_replaced = true; is_lease_listed = true }
#endif
  :: atomic { successor == Acquiring && is_replaced -> is_other_serving = true }

     /* Any other acquisition waits for the listed leases. */
  :: atomic { !is_replaced -> is_replaced = true; is_lease_listed = true; successor = Aborted }
  :: atomic { is_replaced -> is_voter_following = true }
  :: atomic { is_replaced && (!is_lease_listed || (is_voter_following && !has_lease)) -> is_other_serving = true }
  od
}
