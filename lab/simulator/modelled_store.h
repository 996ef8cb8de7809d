#pragma once

#include <map>

#include "lab/simulator/ledger_model.h"
#include "lab/simulator/virtual_thread.h"

namespace stackbond::lab {

// One process's client of a LedgerModel. It uses one member at a time and moves to the next after a timeout. Its
// watches lag independently of each other and of transaction results.
class ModelledStore final : public Store {
 public:
  // Callbacks run on `thread`.
  ModelledStore(EventQueue& events, FabricModel& fabric, LedgerModel& ledger, FabricHost host, VirtualThread& thread,
                uint64_t seed);

  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override;
  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override;
  void cancel_watch(WatchId watch_id) override;
  [[nodiscard]] bool has_quorum() const override;

  // The process has ended. Requests that it has sent may still apply.
  void reset_client();

 private:
  struct Request {
    Transaction transaction;
    std::function<void(TransactionResult)> handle_result;
    uint64_t reset_count = 0;
  };

  struct Watch {
    std::string prefix;
    std::function<void(WatchUpdate)> handle_update;
    LedgerModel::ObserverId observer_id = 0;
    bool needs_snapshot = true;
    bool is_update_queued = false;
    std::vector<KeyValue> changes;
  };

  Duration draw_delay();
  // One way, between this process and `member`.
  [[nodiscard]] Duration get_zone_delay(size_t member) const;
  [[nodiscard]] bool is_served() const;
  void leave_member(size_t member);
  void send_request(Request request);
  void serve_request(Request request, size_t member);
  void retry_request(Request request, size_t member);
  void observe_prefix(WatchId watch_id);
  void queue_update(WatchId watch_id);
  void send_update(WatchId watch_id);
  void probe_quorum();

  EventQueue& events_;
  FabricModel& fabric_;
  LedgerModel& ledger_;
  FabricHost host_;
  VirtualThread& thread_;
  RandomStream random_;
  size_t member_;
  uint64_t reset_count_ = 0;
  TimePoint last_success_ = distant_past;
  bool had_quorum_ = false;
  uint64_t watch_count_ = 0;
  std::map<WatchId, Watch> watches_;
  // They resume after the next successful probe.
  std::vector<WatchId> blocked_watches_;
};

}  // namespace stackbond::lab
