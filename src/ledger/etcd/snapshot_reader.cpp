#include "ledger/etcd/snapshot_reader.h"

#include <utility>

namespace stackbond::etcd {
namespace {

constexpr size_t max_prefixes_per_request = 64;
// Far above the time for the largest request. MemberSelector detects a failed member much sooner.
constexpr Duration request_timeout = 15s;

void encode_next_page(const SnapshotReader::Snapshot& snapshot, etcdserverpb::RangeRequest& range) {
  range.set_key(snapshot.next_page.get_start());
  range.set_range_end(snapshot.next_page.get_end());
  range.set_limit(PageRange::max_key_count);
  range.set_revision(snapshot.revision);
}

}  // namespace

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
    const size_t first_index = snapshot.entries.size();
    for (etcdserverpb::KeyValue& entry : *page.mutable_kvs()) {
      snapshot.entries.push_back(
          {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()});
    }
    if (snapshot.next_page.advance(std::span(snapshot.entries).subspan(first_index), page.more())) {
      ++page_count_;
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
