#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/checker/check_context.h"

namespace stackbond::lab {

// The time for which a site used its addresses.
struct AddressLease {
  size_t site_index = 0;
  SessionStarted addresses;
  Interval interval;
};

// Collects the owners and the addresses of one bundle.
class OwnershipCheck {
 public:
  void handle_event(const OwnerObserved& event, const CheckContext& context);
  void handle_event(const TermStarted& event, const CheckContext& context);
  void handle_event(const SessionStarted& event, const CheckContext& context);
  void handle_event(const SessionEnded& /*event*/, const CheckContext& context) { end_lease(context.time); }
  void handle_event(const PowerLost& /*event*/, const CheckContext& context) { end_lease(context.time); }

  [[nodiscard]] std::span<const AddressLease> get_leases() const { return leases_; }

 private:
  void end_lease(Duration time);

  // Every distinct observation.
  std::vector<OwnerObserved> owners_;
  std::vector<AddressLease> leases_;
};

// Reports each lease that began while another site used the same IPv4 address or IPv6 prefix.
void check_address_reuse(std::vector<AddressLease> leases, const RunPlan& plan, Findings& findings);

}  // namespace stackbond::lab
