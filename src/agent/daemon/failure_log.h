#pragma once

#include <spdlog/spdlog.h>

#include <set>
#include <string>
#include <system_error>

namespace stackbond {

// For steps that are repeated at every change of the network. It logs each distinct failure once.
class FailureLog {
 public:
  template <typename Function>
  void run_step(const Function& function) {
    try {
      function();
    } catch (const std::system_error& error) {
      if (messages_.insert(error.what()).second) spdlog::error("{}", error.what());
    }
  }

 private:
  std::set<std::string> messages_;
};

}  // namespace stackbond
