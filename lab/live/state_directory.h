#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "net/file_descriptor.h"

namespace stackbond::lab {

// The files through which `up`, `fault` and `down` find the supervisor, the background process that runs a lab.
class StateDirectory {
 public:
  // Throws std::runtime_error if `path` is not a directory.
  explicit StateDirectory(const std::filesystem::path& path);

  // The supervisor holds the lock for its whole life.
  bool try_lock();
  void wait_for_lock();

  // Requires the lock. Records this process as the supervisor, and returns a new prefix for its namespaces.
  std::string register_supervisor();
  // Valid while another process holds the lock.
  [[nodiscard]] std::optional<pid_t> read_supervisor_id() const;
  // Requires the lock. Removes the namespace names that a killed supervisor left, its socket and topology.json.
  void remove_lab_state();

  // The control socket is a SOCK_SEQPACKET Unix socket.
  [[nodiscard]] FileDescriptor listen_on_control_socket() const;
  [[nodiscard]] FileDescriptor connect_to_control_socket() const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  FileDescriptor directory_;
};

}  // namespace stackbond::lab
