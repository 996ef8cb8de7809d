#include "net/group_key_watcher.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/time.h"

namespace stackbond {
namespace {

constexpr Duration read_interval = 500ms;

}  // namespace

GroupKeyWatcher::GroupKeyWatcher(std::filesystem::path path, GroupKeyring keyring)
    : path_(std::move(path)),
      keyring_(std::move(keyring)),
      thread_([this](const std::stop_token& stop_token) { watch_file(stop_token); }) {}

void GroupKeyWatcher::watch_file(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, read_interval, [&] { return stop_token.stop_requested(); })) {
    apply_file();
  }
}

void GroupKeyWatcher::apply_file() {
  try {
    std::vector<Key> keys = read_group_key_file(path_);
    has_logged_error_ = false;
    if (keys == keyring_.get_keys()) return;
    spdlog::info("the group keys have changed: key_count={}", keys.size());
    keyring_.set_keys(std::move(keys));
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_logged_error_, true)) spdlog::error("keeping the previous group keys: {}", error.what());
  }
}

}  // namespace stackbond
