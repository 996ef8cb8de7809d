#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "base/config_file.h"
#include "wire/management.pb.h"

namespace stackbond {

struct BirdOptions {
  // BIRD's control socket. Empty: BIRD is not asked.
  std::filesystem::path socket_path;
  // See management::RoutingStatus.
  uint32_t bfd_interval_ms = 0;
};

// Reads the table `bird` of a server's or a gateway's file. Throws ConfigError.
BirdOptions read_bird_options(const ConfigValue& root);

// Returns the sessions in BIRD's replies to `show protocols all` and `show bfd sessions`.
management::RoutingStatus parse_bird_sessions(std::string_view protocols_reply, std::string_view bfd_reply);

// Asks the host's BIRD for its BGP and BFD sessions, which can take seconds. A failure is in the result.
management::RoutingStatus read_routing_status(const std::filesystem::path& socket_path);

// Does that periodically, on a thread of its own.
class BirdMonitor {
 public:
  explicit BirdMonitor(BirdOptions options);

  // Returns the latest result. Thread-safe.
  [[nodiscard]] management::RoutingStatus get_status() const;

 private:
  void run(const std::stop_token& stop_token);

  BirdOptions options_;
  mutable std::mutex mutex_;
  management::RoutingStatus status_;
  std::jthread thread_;
};

}  // namespace stackbond
