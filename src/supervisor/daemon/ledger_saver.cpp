#include "supervisor/daemon/ledger_saver.h"

#include <spdlog/spdlog.h>

#include "backup/ledger_scanner.h"

namespace stackbond::supervisor {
namespace {

// An etcd that has started without a quorum answers no request.
constexpr Duration save_probe_timeout = 2s;
constexpr Duration save_page_timeout = 10s;
// A small ledger is saved within the call.
constexpr Duration save_wait_time = 500ms;

}  // namespace

bool LedgerSaver::poll_save(uint64_t generation) {
  if (!task_.valid()) {
    generation_ = generation;
    task_ = std::async(std::launch::async, &LedgerSaver::save_keys, this);
  }
  if (task_.wait_for(save_wait_time) != std::future_status::ready) return false;
  try {
    task_.get();
    error_.clear();
  } catch (const std::runtime_error& error) {
    error_ = fmt::format("cannot save the keys that the restore replaces: {}", error.what());
    spdlog::error("{}", error_);
  }
  // The ledger may have had a quorum since an earlier request.
  return error_.empty() && generation == generation_;
}

void LedgerSaver::save_keys() {
  EtcdOptions options = config_.ledger;
  options.endpoints = {config_.endpoint};
  LedgerScanner scanner(options, LedgerScanner::Consistency::member_copy, save_page_timeout);
  if (!scanner.select_member(save_probe_timeout))
    return spdlog::warn("etcd does not answer, so the restore lacks this member's keys");
  const auto creation_time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  BackupWriter writer(path_);
  const Revision revision = scanner.scan_keys(LedgerScanner::Scope::without_indexes, [&](KeyValue entry) {
    if (is_cancelled_) throw std::runtime_error("the process is ending");
    writer.add_entry(std::move(entry));
    key_count_ = writer.get_key_count();
  });
  writer.commit_backup(creation_time, revision);
}

}  // namespace stackbond::supervisor
