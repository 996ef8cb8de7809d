#pragma once

#include <map>
#include <set>

#include "base/thread_load.h"
#include "ledger/store.h"

namespace stackbond {

// Drains a server, or a gateway's thread, that stalls again and again while its peers do not.
//
// Each such process keeps a key in the ledger, so all of them see how many there are. One with repeated stalls is
// *late*. If they go on it is *slow*, and stays so until a hold-down after the last one.
class SlowHostGuard {
 public:
  enum class Role : uint8_t { server, gateway };

  // The hold-down doubles if the stalls return within the maximum.
  static constexpr Duration min_hold_down = 30s;
  static constexpr Duration max_hold_down = 64 * min_hold_down;

  // `store` must run no callback after the destruction of this object.
  SlowHostGuard(Store& store, Role role, uint32_t process_id, uint32_t thread_index = 0);

  // Call it at least once per ThreadLoad sample. `load.is_overloaded` also stands for the peers that would get the
  // work. `list_available_ids` returns the processes of this role that could do it, with this one.
  void update(const ThreadLoad& load, const std::function<std::set<uint32_t>()>& list_available_ids, TimePoint now);
  [[nodiscard]] bool is_drained() const { return is_drained_; }
  // A slow process repeats its report, because its key outlives it.
  [[nodiscard]] std::set<uint32_t> list_running_slow_ids(TimePoint now) const;

 private:
  enum class State : uint8_t { punctual, late, slow };

  struct Report {
    uint32_t process_id = 0;
    State state = State::punctual;
    Revision revision = 0;
    // That of the first report of this state, which a repeated one has in its value.
    Revision first_revision = 0;
    TimePoint receive_time = distant_past;
  };

  void apply_update(const WatchUpdate& update);
  void observe_load(const ThreadLoad& load, TimePoint now);
  [[nodiscard]] bool is_exception(const std::set<uint32_t>& available_ids) const;
  [[nodiscard]] bool is_within_limit(const std::set<uint32_t>& available_ids) const;
  void write_report();

  Store& store_;
  uint32_t process_id_;
  std::string key_;
  std::map<std::string, Report> reports_;
  bool is_loaded_ = false;
  // A commit either changes key_ or finds it changed, so the next one waits until the watch has reported that.
  bool is_writing_ = false;
  State state_ = State::punctual;
  bool is_drained_ = false;
  double late_share_ = 0;
  // The stalls since late_share_ was last negligible, and those of them that fell into an overload.
  int stall_count_ = 0;
  int overloaded_stall_count_ = 0;
  TimePoint update_time_ = distant_past;
  TimePoint stall_time_ = distant_past;
  Duration hold_down_{};
  TimePoint hold_down_end_time_ = distant_past;
};

}  // namespace stackbond
