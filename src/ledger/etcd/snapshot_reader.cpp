#include "ledger/etcd/snapshot_reader.h"

#include <utility>

namespace stackbond::etcd {
namespace {

constexpr size_t max_prefixes_per_request = 64;
// etcd scans the index of the whole remaining range for each page, so small pages cost quadratic time.
constexpr int64_t page_size = 10'000;
// Far above the time for the largest request. MemberSelector detects a failed member much sooner.
constexpr Duration request_timeout = 15s;

void encode_next_page(const SnapshotReader::Snapshot& snapshot, etcdserverpb::RangeRequest& range) {
  range.set_key(snapshot.entries.empty() ? snapshot.prefix : snapshot.entries.back().key + '\0');
  range.set_range_end(make_range_end(snapshot.prefix));
  range.set_limit(page_size);
  range.set_revision(snapshot.revision);
}

}  // namespace

std::string make_range_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

SnapshotReader::SnapshotReader(RpcLoop& loop, MemberSelector& selector, std::function<void(Snapshot)> handle_snapshot)
    : loop_(loop), selector_(selector), handle_snapshot_(std::move(handle_snapshot)) {}

void SnapshotReader::cancel_all() {
  call_.reset();
  in_flight_.clear();
  queue_.clear();
}

TimePoint SnapshotReader::poll(TimePoint now) {
  if (call_ && now >= expiry_time_) {
    handle_failure({grpc::DEADLINE_EXCEEDED, "timeout while reading a snapshot"});
    return now;
  }
  if (call_) return expiry_time_;
  if (queue_.empty() || !selector_.is_healthy()) return no_deadline;
  if (now < backoff_.get_retry_time()) return backoff_.get_retry_time();
  start_request(now);
  return expiry_time_;
}

void SnapshotReader::start_request(TimePoint now) {
  etcdserverpb::TxnRequest request;
  for (; !queue_.empty() && in_flight_.size() < max_prefixes_per_request; queue_.pop_front()) {
    encode_next_page(queue_.front(), *request.add_success()->mutable_request_range());
    in_flight_.push_back(std::move(queue_.front()));
  }
  expiry_time_ = now + request_timeout;
  call_ = loop_.start_call<etcdserverpb::TxnResponse>(selector_.get_channel(), "/etcdserverpb.KV/Txn", request,
                                                      std::bind_front(&SnapshotReader::handle_response, this));
}

void SnapshotReader::handle_response(const grpc::Status& status, etcdserverpb::TxnResponse& response) {
  if (!status.ok()) return handle_failure(status);
  if (response.responses_size() != std::ssize(in_flight_))
    return handle_failure({grpc::INTERNAL, "malformed range response"});
  call_.reset();
  selector_.report_success(response.header());
  backoff_.record_success();
  int index = 0;
  for (Snapshot& snapshot : std::exchange(in_flight_, {})) {
    etcdserverpb::RangeResponse& page = *response.mutable_responses(index++)->mutable_response_range();
    if (snapshot.revision == 0) snapshot.revision = response.header().revision();
    for (etcdserverpb::KeyValue& entry : *page.mutable_kvs()) {
      snapshot.entries.push_back(
          {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()});
    }
    if (page.more()) {
      queue_.push_back(std::move(snapshot));
    } else {
      handle_snapshot_(std::move(snapshot));
    }
  }
}

void SnapshotReader::handle_failure(const grpc::Status& status) {
  call_.reset();
  selector_.report_failure(status);
  backoff_.record_failure(read_monotonic_clock());
  const bool is_compacted = status.error_code() == grpc::OUT_OF_RANGE;
  for (Snapshot& snapshot : std::exchange(in_flight_, {})) {
    queue_.push_back(is_compacted ? Snapshot{snapshot.id, snapshot.prefix} : std::move(snapshot));
  }
}

}  // namespace stackbond::etcd
