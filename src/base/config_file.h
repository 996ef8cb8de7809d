#pragma once

// Typed access to a TOML file. Every failure is a ConfigError with the text "FILE:LINE: cause".
//
//   const ConfigFile file(path);
//   const ConfigValue root = file.get_root();
//   const auto id = root.get("id").to_integer<uint16_t>(1, 65535);
//   if (const auto device = root.find("device")) options.device = device->to_string();
//   file.reject_unknown_keys();

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <limits>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/address.h"

namespace stackbond {

class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A table, an array or a scalar. It keeps the parsed file alive. Accessors throw on a wrong type or range.
class ConfigValue {
 public:
  // Returns a required key of this table.
  [[nodiscard]] ConfigValue get(std::string_view key) const;
  // Returns an optional key of this table.
  [[nodiscard]] std::optional<ConfigValue> find(std::string_view key) const;
  // Returns every key of this table, in file order.
  [[nodiscard]] std::vector<std::pair<std::string, ConfigValue>> get_entries() const;

  [[nodiscard]] bool is_string() const;
  [[nodiscard]] bool to_bool() const;
  [[nodiscard]] std::string to_string() const;
  // Accepts an integer or a floating-point number.
  [[nodiscard]] double to_number(double min, double max = 1e18) const;
  [[nodiscard]] std::vector<ConfigValue> to_array(size_t min_size = 0, size_t max_size = 1'000'000) const;
  // A relative path is resolved against the directory of the file.
  [[nodiscard]] std::filesystem::path to_path() const;
  [[nodiscard]] IpAddress to_ip_address() const;
  [[nodiscard]] IpPrefix to_ip_prefix() const;
  [[nodiscard]] SocketAddress to_socket_address() const;
  [[nodiscard]] HostAndPort to_host_and_port() const;

  template <std::integral T = int64_t>
  [[nodiscard]] T to_integer(T min = std::numeric_limits<T>::min(), T max = std::numeric_limits<T>::max()) const {
    constexpr int64_t largest = std::numeric_limits<int64_t>::max();
    return static_cast<T>(to_int64(static_cast<int64_t>(min), std::cmp_less(max, largest) ? int64_t(max) : largest));
  }

  // Returns the index of this string in `choices`. T may be an enumeration whose values count from 0.
  template <typename T = size_t>
  [[nodiscard]] T to_choice(const std::vector<std::string_view>& choices) const {
    return static_cast<T>(to_choice_index(choices));
  }

  // Throws if a key below this value was never read.
  void reject_unknown_keys() const;
  // Throws "FILE:LINE: NAME: cause", where NAME is the dotted path of this value.
  [[noreturn]] void throw_error(std::string_view cause) const;

 private:
  friend class ConfigFile;
  struct Document;
  struct Node;

  ConfigValue(std::shared_ptr<Document> document, const Node& node, std::string name);
  [[nodiscard]] int64_t to_int64(int64_t min, int64_t max) const;
  [[nodiscard]] size_t to_choice_index(const std::vector<std::string_view>& choices) const;
  [[noreturn]] void throw_mismatch(std::string_view expected) const;

  std::shared_ptr<Document> document_;
  // Hides toml++, which is slow to compile, from the users of this header.
  std::shared_ptr<const Node> node_;
  std::string name_;
};

class ConfigFile {
 public:
  explicit ConfigFile(const std::filesystem::path& path);
  // Parses `text` as if it were the contents of `path`.
  ConfigFile(const std::filesystem::path& path, std::string_view text);

  [[nodiscard]] ConfigValue get_root() const { return root_; }
  // Throws if the file has a key, at any depth, that was never read. Call it last.
  void reject_unknown_keys() const { root_.reject_unknown_keys(); }

  [[nodiscard]] const std::filesystem::path& get_path() const;
  // Returns the top-level keys that only one of the files has, or whose values differ, in alphabetical order.
  [[nodiscard]] std::vector<std::string> list_changed_keys(const ConfigFile& other) const;

 private:
  static ConfigValue parse_root(const std::filesystem::path& path, std::string_view text);

  ConfigValue root_;
};

}  // namespace stackbond
