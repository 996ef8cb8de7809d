#include "supervisor/daemon/ledger_saver.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "backup/ledger_scanner.h"
#include "supervisor/daemon/etcd_log.h"
#include "supervisor/daemon/etcd_process.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration save_probe_timeout = 2s;
constexpr Duration save_page_timeout = 10s;
// A small ledger is saved within the call.
constexpr Duration save_wait_time = 500ms;
// etcd indexes every key before it answers. It gets a further second for each MiB.
constexpr Duration min_copy_start_timeout = 60s;

std::chrono::sys_seconds read_save_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace

void LedgerSaver::start_save(uint64_t generation, std::optional<Port> client_port) {
  generation_ = generation;
  task_ = std::async(std::launch::async, [this, client_port] {
    if (!client_port) return save_directory_copy();
    if (!try_save_keys(*client_port)) throw std::runtime_error("etcd does not answer");
  });
}

bool LedgerSaver::is_running() const { return task_.valid() && task_.wait_for(0s) != std::future_status::ready; }

bool LedgerSaver::poll_save(uint64_t generation) {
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

bool LedgerSaver::try_save_keys(Port client_port) {
  EtcdOptions options = config_.ledger;
  options.endpoints = {get_member_address(config_.endpoint, client_port)};
  LedgerScanner scanner(options, LedgerScanner::Consistency::member_copy, save_page_timeout);
  if (!scanner.select_member(save_probe_timeout)) return false;
  const std::chrono::sys_seconds creation_time = read_save_time();
  BackupWriter writer(disk_.get_saved_ledger_path());
  const Revision revision = scanner.scan_keys(LedgerScanner::Scope::without_indexes, [&](KeyValue entry) {
    if (is_cancelled_) throw std::runtime_error("the process is ending");
    writer.add_entry(std::move(entry));
    ++progress_count_;
  });
  writer.commit_backup(creation_time, revision);
  return true;
}

// Without a quorum etcd applies no further entry of its log, so a copy of its data runs as a cluster of one member.
void LedgerSaver::save_directory_copy() {
  const std::filesystem::path directory = disk_.get_scratch_directory();
  std::filesystem::remove_all(directory);
  const absl::Cleanup removal = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  };
  std::filesystem::copy(disk_.get_etcd_directory(), directory, std::filesystem::copy_options::recursive);
  commit_log_entries(directory);
  EtcdProcess etcd(config_, directory, {}, {.is_isolated = true}, Port::staging);
  const Duration timeout = min_copy_start_timeout + std::chrono::seconds(disk_.get_database_size() >> 20);
  try {
    for (const TimePoint deadline = read_monotonic_clock() + timeout; !etcd.poll_exit_status();) {
      ++progress_count_;
      if (try_save_keys(Port::staging)) return;
      if (is_cancelled_ || read_monotonic_clock() >= deadline)
        throw std::runtime_error("etcd does not answer with a copy of the data");
    }
  } catch (const std::runtime_error&) {
    if (!etcd.poll_exit_status()) throw;
  }
  if (*etcd.poll_exit_status() >= signal_status_base || etcd.get_release() < disk_.read_state().etcd_release() ||
      !can_etcd_run(config_, directory / "empty", {}))
    throw std::runtime_error("etcd fails for another cause than the data; its own message has the cause");
  spdlog::error("etcd cannot open the data, so the restore lacks this member's keys");
  BackupWriter(disk_.get_saved_ledger_path()).commit_failure("etcd cannot open the member's data");
}

}  // namespace stackbond::supervisor
