# A new owner reordered the flows of a FIFO site

**Found by** a model that wrote none of the code.

**Symptom.** With `queue_discipline = "fifo"`, a downstream flow arrived interleaved after an owner's crash or an agent's restart.

**Cause.** A new owner queues by flow until the agent's settings arrive. Later packets entered the single queue, and the round robin
alternated between that and the earlier packets.

**Fix.** The change to FIFO moves all packets to the single queue, in the order of their arrival. The opposite change, which an unmodified
agent does not make within a term, waits until the queue is empty.

**Cost.** One sort of the queued descriptors per term of such a site.

**Tests.** `FlowQueueTest.KeepsArrivalOrderWhenTheDisciplineChanges`; `tests/faults/ownership/fifo_site_is_reordered_at_new_owner.py`.
