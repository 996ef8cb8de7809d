#pragma once

#include <thread>

#include "crypto/group_keyring.h"

namespace stackbond {

// Reads a group key file twice a second on a thread of its own, from construction to destruction, and applies its
// changes to `keyring`. An invalid file is logged and changes nothing.
class GroupKeyWatcher {
 public:
  GroupKeyWatcher(std::filesystem::path path, GroupKeyring keyring);

 private:
  void watch_file(const std::stop_token& stop_token);
  void apply_file();

  std::filesystem::path path_;
  GroupKeyring keyring_;
  bool has_logged_error_ = false;
  std::jthread thread_;
};

}  // namespace stackbond
