#include "supervisor/daemon/usage_store.h"

#include <fmt/ranges.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "ledger/history_records.h"
#include "net/files.h"
#include "supervisor/member_files.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration synchronization_interval = 60s;
constexpr Duration synchronization_retry_interval = 200ms;
constexpr Duration verification_interval = std::chrono::days(1);
// A file precedes the commit that names it. After the restore of an outdated backup, no commit may name it until the
// right one is restored.
constexpr std::chrono::days unnamed_file_retention{7};

}  // namespace

UsageStore::UsageStore(const SupervisorConfig& config, std::filesystem::path directory)
    : config_(config), directory_(std::move(directory)) {}

std::set<std::string> UsageStore::list_files() const {
  std::set<std::string> names;
  if (!exists(directory_)) return names;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory_)) {
    if (const std::string name = entry.path().filename(); is_usage_file_name(name)) names.insert(name);
  }
  return names;
}

std::filesystem::path UsageStore::get_file_path(const std::string& name) const {
  if (!is_usage_file_name(name)) throw std::runtime_error("invalid name of a usage file: expected DATE.CHECKSUM");
  return directory_ / name;
}

void UsageStore::store_file(const std::string& name, const std::string& content) {
  const std::filesystem::path path = get_file_path(name);
  if (!has_valid_usage_checksum(name, content)) throw std::runtime_error(name + " has another checksum than its name");
  const std::lock_guard lock(write_mutex_);
  create_private_directory(directory_);
  write_file_atomically(path, content);
}

void UsageStore::poll(TimePoint now) {
  if (task_.valid() && task_.wait_for(0s) == std::future_status::ready) {
    try {
      warning_ = task_.get();
      is_synchronized_ = !is_task_outdated_;
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot synchronize the usage files: error={}", error.what());
    }
    if (!is_task_outdated_)
      next_start_time_ = now + (is_synchronized_ ? synchronization_interval : synchronization_retry_interval);
  }
  if (task_.valid() || now < next_start_time_) return;
  is_task_outdated_ = false;
  task_ = std::async(std::launch::async, &UsageStore::synchronize_files, this);
}

void UsageStore::request_synchronization() {
  is_synchronized_ = false;
  is_task_outdated_ = true;
  next_start_time_ = distant_past;
}

std::set<std::string> UsageStore::read_file_names() const {
  std::set<std::string> names;
  for (const std::string& value : MemberClient(config_.ledger).read_values(usage_snapshot_prefix)) {
    provisioning::UsageSnapshot snapshot;
    if (snapshot.ParseFromString(value) && is_usage_file_name(snapshot.file_name())) names.insert(snapshot.file_name());
  }
  return names;
}

bool UsageStore::has_valid_file(const std::string& name) {
  const TimePoint now = read_monotonic_clock();
  const auto verification = verification_times_.find(name);
  if (verification != verification_times_.end() && now < verification->second + verification_interval)
    return exists(get_file_path(name));
  const std::optional<std::string> content = read_file_part(get_file_path(name), 0, max_usage_file_size);
  if (!content || !has_valid_usage_checksum(name, *content)) return false;
  verification_times_[name] = now;
  return true;
}

std::string UsageStore::synchronize_files() {
  const std::set<std::string> names = read_file_names();
  std::erase_if(verification_times_, [&](const auto& entry) { return !names.contains(entry.first); });
  MemberFiles peers(config_.ledger);
  std::string warning;
  for (const std::string& name : names) {
    if (is_cancelled_) return warning;
    try {
      if (has_valid_file(name)) continue;
      const std::optional<std::string> content = peers.read_file(name);
      if (!content) throw std::runtime_error("no member that answers has it");
      store_file(name, *content);
      spdlog::info("copied a usage snapshot from another member: name={}", name);
    } catch (const std::runtime_error& error) {
      warning = fmt::format("it lacks the usage snapshot {}: {}", name, error.what());
    }
  }
  const auto horizon = std::filesystem::file_time_type::clock::now() - unnamed_file_retention;
  for (const std::string& name : list_files()) {
    std::error_code error;
    if (!names.contains(name) && last_write_time(get_file_path(name), error) < horizon)
      remove(get_file_path(name), error);
  }
  // Each of gRPC's threads would keep the memory of the largest file that it has transferred.
  malloc_trim(0);
  return warning;
}

}  // namespace stackbond::supervisor
