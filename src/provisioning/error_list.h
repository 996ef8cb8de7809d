#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

namespace stackbond {

// Collects the errors of a bulk operation, so that one run names many of them.
class ErrorList {
 public:
  // Records the exception of `check`, if any. `origin` is a position such as "sites.csv:7", or empty.
  template <typename Check>
  void run_check(const std::string& origin, const Check& check) {
    try {
      check();
    } catch (const std::exception& error) {
      add_error(origin, error.what());
    }
  }

  void add_error(const std::string& origin, std::string_view message) {
    if (++count_ > max_listed_count) return;
    text_ += fmt::format("{}{}{}{}", text_.empty() ? "" : "\n", origin, origin.empty() ? "" : ": ", message);
  }

  template <typename Exception>
  void throw_if_any() const {
    if (count_ > max_listed_count)
      throw Exception(fmt::format("{}\nand {} more errors", text_, count_ - max_listed_count));
    if (count_ > 0) throw Exception(text_);
  }

 private:
  static constexpr size_t max_listed_count = 20;

  std::string text_;
  size_t count_ = 0;
};

}  // namespace stackbond
