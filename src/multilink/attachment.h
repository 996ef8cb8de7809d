#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "wire/frames.h"

namespace stackbond {

// A value that each end of a link tells the other, and that rarely changes. It is not urgent, so the sender simply
// repeats it until one copy has arrived.
class AttachmentExchange {
 public:
  // The peer of the new term knows nothing, and has said nothing.
  void start_term(TimePoint now) {
    if (!own_value_.empty()) change_time_ = now;
    peer_value_.clear();
    peer_agent_version_.clear();
    peer_version_ = 0;
    peer_load_ = {};
  }

  void set_value(ByteView value, TimePoint now) {
    if (std::ranges::equal(value, own_value_)) return;
    own_value_.assign(value.begin(), value.end());
    ++own_version_;
    change_time_ = now;
  }

  // At an owner. Returns whether that is a change.
  bool set_load(OwnerLoad load, TimePoint now) {
    if (std::exchange(own_load_, load) == load) return false;
    ++own_version_;
    change_time_ = now;
    return true;
  }

  // At an agent, for the current term.
  void set_earlier_terms(const SiteTotals& totals, const TermStarts& term_starts, TimePoint now) {
    site_totals_ = totals;
    term_starts_ = term_starts;
    change_time_ = now;
  }

  // At an agent. It accompanies each value. `version` must outlive the exchange.
  void set_agent_version(ByteView version) { own_agent_version_ = version; }

  [[nodiscard]] const TermStarts& get_term_starts() const { return term_starts_; }
  [[nodiscard]] bool is_confirmed() const { return change_time_ == no_deadline; }
  [[nodiscard]] AttachmentFrame make_frame() const {
    return {own_version_, own_value_, site_totals_, own_agent_version_, term_starts_, own_load_};
  }
  // The frame that was sent at `send_time` has arrived.
  void confirm_frame(TimePoint send_time) {
    if (send_time >= change_time_) change_time_ = no_deadline;
  }

  void apply_frame(const AttachmentFrame& frame) {
    if (frame.version <= peer_version_) return;
    peer_version_ = frame.version;
    peer_load_ = frame.owner_load;
    peer_value_.assign(frame.value.begin(), frame.value.end());
    peer_agent_version_.assign(frame.agent_version.begin(), frame.agent_version.end());
  }

  // It is empty until the peer has sent one.
  [[nodiscard]] ByteView get_peer_value() const { return peer_value_; }
  [[nodiscard]] ByteView get_peer_agent_version() const { return peer_agent_version_; }
  [[nodiscard]] OwnerLoad get_peer_load() const { return peer_load_; }

 private:
  Bytes own_value_;
  Bytes peer_value_;
  std::optional<SiteTotals> site_totals_;
  TermStarts term_starts_;
  ByteView own_agent_version_;
  Bytes peer_agent_version_;
  uint64_t own_version_ = 0;
  uint64_t peer_version_ = 0;
  // Since when the peer lacks own_value_, or no_deadline.
  TimePoint change_time_ = no_deadline;
  OwnerLoad own_load_;
  OwnerLoad peer_load_;
};

}  // namespace stackbond
