#include "backup/ledger_scanner.h"

#include <fmt/core.h>

#include <map>

#include "ledger/etcd/channel_factory.h"
#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/etcd/page_range.h"
#include "ledger/history_records.h"
#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

constexpr int max_page_attempt_count = 4;
constexpr Duration member_retry_interval = 100ms;
// For keys whose values are chunks of tens of kilobytes.
constexpr size_t max_chunk_count = 64;

constexpr std::string_view radius_prefix = "/stackbond/v1/radius/";

struct KeyFamily {
  std::string prefix;
  // 0 for an index.
  size_t max_page_key_count = etcd::PageRange::max_key_count;
  // A later revision can lack the chunks of a usage snapshot that an earlier one has.
  bool needs_first_revision = false;
};

// etcd walks every key of a requested range, and commits wait meanwhile. So no range spans two large families.
std::vector<KeyFamily> list_key_families() {
  std::vector<KeyFamily> families{{std::string(group_prefix)},
                                  {std::string(usage_chunk_prefix), max_chunk_count, true},
                                  {std::string(usage_snapshot_prefix), etcd::PageRange::max_key_count, true},
                                  {std::string(account_chunk_prefix), max_chunk_count},
                                  // Before the bundles, so that a backup has the change of each of its requests.
                                  {std::string(request_prefix)}};
  for (PartitionIndex index = 0; index < partition_count; ++index) families.push_back({make_partition_prefix(index)});
  for (const std::string_view prefix : {binding_history_prefix, audit_prefix, radius_prefix})
    families.push_back({std::string(prefix)});
  for (const std::string_view prefix : {notice_prefix, address_prefix, name_prefix, route_prefix})
    families.push_back({std::string(prefix), 0});
  return families;
}

}  // namespace

class LedgerScanner::Impl {
 public:
  Impl(const EtcdOptions& options, Consistency consistency, Duration timeout)
      : endpoints_(options.endpoints),
        credentials_(etcd::load_credentials(options)),
        consistency_(consistency),
        timeout_(timeout) {}

  bool select_member(Duration timeout) {
    channel_.reset();
    etcdserverpb::RangeRequest probe;
    probe.set_key(std::string(ledger_prefix));
    std::map<std::string, etcd::CallHandle> calls;
    const TimePoint deadline = read_monotonic_clock() + timeout;
    for (TimePoint now = read_monotonic_clock(); !channel_ && now < deadline; now = read_monotonic_clock()) {
      for (const std::string& endpoint : endpoints_) {
        if (calls.contains(endpoint)) continue;
        const etcd::Channel channel = etcd::create_channel(endpoint, credentials_);
        calls[endpoint] = start_read(channel, probe, [this, &calls, endpoint, channel](const auto& status, auto&) {
          if (status.ok()) channel_ = channel;
          if (!status.ok()) last_error_ = fmt::format("; last error: {}: {}", endpoint, status.error_message());
          calls.erase(endpoint);
        });
      }
      const TimePoint retry_time = std::min(deadline, now + member_retry_interval);
      while (!channel_ && read_monotonic_clock() < retry_time) loop_.run_once(retry_time);
    }
    return channel_ != nullptr;
  }

  Revision scan_keys(Scope scope, const EntryVisitor& visit_entry) {
    first_revision_ = revision_ = 0;
    std::vector<KeyFamily> families = list_key_families();
    for (KeyFamily family : families) {
      if (family.max_page_key_count == 0 && scope == Scope::all_keys)
        family.max_page_key_count = etcd::PageRange::max_key_count;
      if (family.max_page_key_count != 0) scan_family(family, visit_entry);
    }
    std::ranges::sort(families, {}, &KeyFamily::prefix);
    std::string start(ledger_prefix);
    for (const KeyFamily& family : families) {
      // No key lies between two partitions.
      if (!start.starts_with(bundle_prefix) || !family.prefix.starts_with(bundle_prefix))
        scan_range(start, family.prefix, visit_entry);
      start = etcd::make_range_end(family.prefix);
    }
    scan_range(start, etcd::make_range_end(std::string(ledger_prefix)), visit_entry);
    return first_revision_;
  }

 private:
  using ResponseHandler = std::function<void(const grpc::Status&, etcdserverpb::RangeResponse&)>;

  struct Page {
    std::vector<KeyValue> entries;
    bool has_more = false;
  };

  void scan_family(const KeyFamily& family, const EntryVisitor& visit_entry) {
    etcd::PageRange range(family.prefix);
    for (bool has_next_page = true; has_next_page;) {
      Page page = read_page(range.get_start(), range.get_end(), family.max_page_key_count);
      if (family.needs_first_revision && revision_ != first_revision_)
        throw std::runtime_error("etcd has compacted its history while the usage snapshots were read: try again");
      has_next_page = range.advance(page.entries, page.has_more);
      for (KeyValue& entry : page.entries) visit_entry(std::move(entry));
    }
  }

  void scan_range(std::string start, const std::string& end, const EntryVisitor& visit_entry) {
    for (bool has_next_page = true; has_next_page;) {
      Page page = read_page(start, end, etcd::PageRange::max_key_count);
      has_next_page = page.has_more && !page.entries.empty();
      if (has_next_page) start = page.entries.back().key + '\0';
      for (KeyValue& entry : page.entries) visit_entry(std::move(entry));
    }
  }

  Page read_page(const std::string& start, const std::string& end, size_t max_key_count) {
    etcdserverpb::RangeRequest request;
    request.set_key(start);
    request.set_range_end(end);
    request.set_limit(static_cast<int64_t>(max_key_count));
    for (int attempt_count = 0; attempt_count < max_page_attempt_count; ++attempt_count) {
      if (!channel_ && !select_member(timeout_)) break;
      request.set_revision(revision_);
      if (std::optional<etcdserverpb::RangeResponse> response = try_read(request)) return decode_page(*response);
    }
    throw std::runtime_error(fmt::format("the ledger did not answer within {} s (see `stackbondctl ledger status`){}",
                                         to_seconds(timeout_), last_error_));
  }

  std::optional<etcdserverpb::RangeResponse> try_read(const etcdserverpb::RangeRequest& request) {
    std::optional<etcdserverpb::RangeResponse> result;
    std::optional<grpc::StatusCode> code;
    const etcd::CallHandle call = start_read(channel_, request, [&](const grpc::Status& status, auto& response) {
      code = status.error_code();
      if (status.ok()) result = std::move(response);
      if (!status.ok()) last_error_ = "; last error: " + status.error_message();
    });
    for (const TimePoint deadline = read_monotonic_clock() + timeout_; !code && read_monotonic_clock() < deadline;)
      loop_.run_once(deadline);
    if (code == grpc::OUT_OF_RANGE) {
      revision_ = 0;
    } else if (!result) {
      channel_.reset();
    }
    return result;
  }

  Page decode_page(etcdserverpb::RangeResponse& response) {
    if (first_revision_ == 0) {
      first_revision_ = response.header().revision();
      cluster_id_ = response.header().cluster_id();
    }
    if (response.header().cluster_id() != cluster_id_)
      throw std::runtime_error("the ledger was replaced by another etcd cluster while it was read");
    if (revision_ == 0) revision_ = response.header().revision();
    Page page{.has_more = response.more()};
    for (etcdserverpb::KeyValue& entry : *response.mutable_kvs())
      page.entries.push_back(
          {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision()});
    return page;
  }

  etcd::CallHandle start_read(const etcd::Channel& channel, etcdserverpb::RangeRequest request,
                              ResponseHandler handle_response) {
    const bool is_linearizable = consistency_ == Consistency::linearizable;
    // The selected member has answered a linearizable read, so it has every earlier revision.
    request.set_serializable(!is_linearizable || request.revision() != 0);
    return loop_.start_call<etcdserverpb::RangeResponse>(
        channel, "/etcdserverpb.KV/Range", request, std::move(handle_response),
        is_linearizable ? etcd::Leader::required : etcd::Leader::optional);
  }

  std::vector<std::string> endpoints_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  Consistency consistency_;
  Duration timeout_;
  etcd::RpcLoop loop_;
  // Of the selected member, or null.
  etcd::Channel channel_;
  std::string last_error_;
  uint64_t cluster_id_ = 0;
  Revision first_revision_ = 0;
  // That of the next page. 0 stands for the current one.
  Revision revision_ = 0;
};

LedgerScanner::LedgerScanner(const EtcdOptions& options, Consistency consistency, Duration timeout)
    : impl_(std::make_unique<Impl>(options, consistency, timeout)) {}

LedgerScanner::~LedgerScanner() = default;

bool LedgerScanner::select_member(Duration timeout) { return impl_->select_member(timeout); }

Revision LedgerScanner::scan_keys(Scope scope, const EntryVisitor& visit_entry) {
  return impl_->scan_keys(scope, visit_entry);
}

}  // namespace stackbond
