#pragma once

// The switch that the mutated source files read. No product file includes this header.

#include "base/counters.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(Defect, none, epoch_not_raised, no_fence, delivery_on_arrival, position_reset_by_claim,
                     wrong_fragment_offset, skip_on_full_buffer, owner_failure_not_counted, delivered_counted_as_lost,
                     acknowledgement_before_delivery, server_local_addresses, slow_join_retry, slow_failure_detection,
                     refusal_not_sent, slow_takeover, very_slow_takeover, half_of_bytes_billed, bytes_billed_twice,
                     usage_reported_modulo);

inline Defect planted_defect = Defect::none;

inline bool is_planted(Defect defect) { return planted_defect == defect; }

}  // namespace stackbond
