#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "ledger/etcd/member_selector.h"
#include "ledger/etcd/page_range.h"
#include "ledger/store.h"

namespace stackbond::etcd {

// Reads prefixes in pages. Many prefixes share a request, and all pages of one prefix come from one revision.
class SnapshotReader {
 public:
  struct Snapshot {
    int64_t id = 0;
    std::string prefix;
    // 0 until the first page has arrived.
    Revision revision = 0;
    std::vector<KeyValue> entries;
    PageRange next_page{prefix};
  };

  SnapshotReader(RpcLoop& loop, MemberSelector& selector, std::function<void(Snapshot)> handle_snapshot);

  void request_snapshot(int64_t id, std::string prefix) { queue_.push_back({id, std::move(prefix)}); }
  void cancel_all();
  TimePoint poll(TimePoint now);
  // Returns the number of pages after which a snapshot was still incomplete.
  [[nodiscard]] uint64_t get_page_count() const { return page_count_; }

 private:
  void start_request(TimePoint now);
  void handle_response(const grpc::Status& status, etcdserverpb::TxnResponse& response);
  void handle_failure(const grpc::Status& status);

  RpcLoop& loop_;
  MemberSelector& selector_;
  std::function<void(Snapshot)> handle_snapshot_;
  std::deque<Snapshot> queue_;
  // The snapshots whose next pages `call_` reads.
  std::vector<Snapshot> in_flight_;
  CallHandle call_;
  TimePoint expiry_time_;
  Backoff backoff_;
  uint64_t page_count_ = 0;
};

}  // namespace stackbond::etcd
