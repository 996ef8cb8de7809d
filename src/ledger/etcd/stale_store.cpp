#include "ledger/etcd/stale_store.h"

#include <deque>
#include <map>

#include "ledger/etcd/channel_factory.h"
#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/etcd/page_range.h"

namespace stackbond {

struct StaleStore::Impl {
  std::optional<WatchUpdate> read_first_member(const std::string& prefix) {
    etcdserverpb::RangeRequest request;
    request.set_key(prefix);
    request.set_range_end(etcd::make_range_end(prefix));
    request.set_serializable(true);
    bool is_done = false;
    std::optional<WatchUpdate> update;
    const auto handle_response = [&](const grpc::Status& status, const etcdserverpb::RangeResponse& response) {
      is_done = true;
      if (!status.ok()) return;
      update = {.is_snapshot = true};
      for (const auto& entry : response.kvs())
        update->entries.push_back({entry.key(), entry.value(), entry.mod_revision()});
    };
    const etcd::CallHandle call = loop.start_call<etcdserverpb::RangeResponse>(
        channels.front(), "/etcdserverpb.KV/Range", request, handle_response, etcd::Leader::optional);
    for (const TimePoint deadline = read_monotonic_clock() + timeout; !is_done && read_monotonic_clock() < deadline;)
      loop.run_once(deadline);
    return update;
  }

  WatchUpdate read_snapshot(const std::string& prefix) {
    for (; !channels.empty(); channels.pop_front()) {
      if (std::optional<WatchUpdate> update = read_first_member(prefix)) return *std::move(update);
    }
    throw std::runtime_error("no ledger member answers");
  }

  Duration timeout{};
  etcd::RpcLoop loop;
  // Of the members that have not failed a read.
  std::deque<etcd::Channel> channels;
  uint64_t last_watch_id = 0;
  std::map<WatchId, std::pair<std::string, std::function<void(WatchUpdate)>>> watches;
};

StaleStore::StaleStore(const EtcdOptions& options, Duration timeout) : impl_(std::make_unique<Impl>()) {
  impl_->timeout = timeout;
  const auto credentials = etcd::load_credentials(options);
  for (const std::string& endpoint : options.endpoints)
    impl_->channels.push_back(etcd::create_channel(endpoint, credentials));
}

StaleStore::~StaleStore() = default;

void StaleStore::commit_transaction(Transaction /*transaction*/,
                                    std::function<void(TransactionResult)> /*handle_result*/) {
  throw std::runtime_error("a ledger without a quorum commits no transaction");
}

WatchId StaleStore::start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) {
  const WatchId watch_id{++impl_->last_watch_id};
  impl_->watches[watch_id] = {std::move(prefix), std::move(handle_update)};
  return watch_id;
}

void StaleStore::cancel_watch(WatchId watch_id) { impl_->watches.erase(watch_id); }

void StaleStore::run_callbacks() {
  while (!impl_->watches.empty()) {
    const auto [prefix, handle_update] = std::move(impl_->watches.extract(impl_->watches.begin()).mapped());
    handle_update(impl_->read_snapshot(prefix));
  }
}

}  // namespace stackbond
