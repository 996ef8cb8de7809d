#include "base/config_file.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "base/bounded_file.h"

namespace stackbond {

struct ConfigValue::Document {
  std::filesystem::path path;
  toml::table root;
  absl::flat_hash_set<const toml::node*> read_nodes;
};

struct ConfigValue::Node {
  const toml::node& value;
};

namespace {

constexpr uint8_t max_key_part_count = 32;

std::string read_text_file(const std::filesystem::path& path) {
  try {
    return read_bounded_file(path, max_config_file_size);
  } catch (const std::runtime_error& error) {
    if (is_transient_read_error(error)) throw;
    throw ConfigError(fmt::format("{}:1: {}", path.string(), error.what()));
  }
}

// Returns the index of the first character after the bare or quoted key part at `index` and the blanks around it.
size_t skip_key_part(std::string_view text, size_t index) {
  const auto skip_while = [&](auto is_skipped) {
    while (index < text.size() && is_skipped(text[index])) ++index;
  };
  skip_while(absl::ascii_isblank);
  if (index < text.size() && (text[index] == '"' || text[index] == '\'')) {
    const char quote = text[index++];
    while (index < text.size() && text[index] != quote) index += quote == '"' && text[index] == '\\' ? 2 : 1;
    ++index;
  } else {
    const size_t start_index = index;
    skip_while([](char character) { return absl::ascii_isalnum(character) || character == '_' || character == '-'; });
    if (index == start_index) return text.size();
  }
  skip_while(absl::ascii_isblank);
  return index;
}

// toml++ recurses once per part of a dotted key, without a limit. Each dot is examined as if it were in a key.
void check_key_depth(const std::filesystem::path& path, std::string_view text) {
  std::vector<uint8_t> earlier_dot_counts(text.size());
  for (size_t index = text.find('.'); index != std::string_view::npos; index = text.find('.', index + 1)) {
    if (earlier_dot_counts[index] + 2 > max_key_part_count) {
      throw ConfigError(fmt::format("{}:{}: a key or a name has more than {} dotted parts", path.string(),
                                    1 + std::ranges::count(text.substr(0, index), '\n'), max_key_part_count));
    }
    const size_t next_index = skip_key_part(text, index + 1);
    if (next_index < text.size() && text[next_index] == '.')
      earlier_dot_counts[next_index] = std::max<uint8_t>(earlier_dot_counts[next_index], earlier_dot_counts[index] + 1);
  }
}

std::string describe_node(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return fmt::format("an array of {} elements", node.as_array()->size());
  std::ostringstream text;
  node.visit([&](const auto& value) { text << value; });
  return text.str();
}

std::string join_name(const std::string& parent, std::string_view key) {
  return parent.empty() ? std::string(key) : fmt::format("{}.{}", parent, key);
}

}  // namespace

ConfigValue::ConfigValue(std::shared_ptr<Document> document, const Node& node, std::string name)
    : document_(std::move(document)), node_(std::make_shared<Node>(node)), name_(std::move(name)) {}

ConfigValue ConfigValue::get(std::string_view key) const {
  std::optional<ConfigValue> value = find(key);
  if (!value) throw_error(fmt::format("missing key {}", key));
  return *std::move(value);
}

std::optional<ConfigValue> ConfigValue::find(std::string_view key) const {
  if (!node_->value.is_table()) throw_mismatch("a table");
  const toml::node* child = node_->value.as_table()->get(key);
  if (child == nullptr) return std::nullopt;
  document_->read_nodes.insert(child);
  return ConfigValue(document_, {*child}, join_name(name_, key));
}

std::vector<std::pair<std::string, ConfigValue>> ConfigValue::get_entries() const {
  if (!node_->value.is_table()) throw_mismatch("a table");
  std::vector<std::pair<std::string, ConfigValue>> entries;
  for (const auto& [key, child] : *node_->value.as_table()) entries.emplace_back(key.str(), get(key.str()));
  std::ranges::stable_sort(entries, [](const auto& left, const auto& right) {
    return left.second.node_->value.source().begin < right.second.node_->value.source().begin;
  });
  return entries;
}

bool ConfigValue::is_string() const { return node_->value.is_string(); }

bool ConfigValue::to_bool() const {
  if (!node_->value.is_boolean()) throw_mismatch("true or false");
  return node_->value.as_boolean()->get();
}

std::string ConfigValue::to_string() const {
  if (!is_string()) throw_mismatch("a string");
  return node_->value.as_string()->get();
}

int64_t ConfigValue::to_int64(int64_t min, int64_t max) const {
  const auto* integer = node_->value.as_integer();
  if (integer == nullptr || integer->get() < min || integer->get() > max) {
    throw_mismatch(fmt::format("an integer from {} to {}", min, max));
  }
  return integer->get();
}

double ConfigValue::to_number(double min, double max) const {
  double number = std::numeric_limits<double>::quiet_NaN();
  if (const auto* integer = node_->value.as_integer()) number = static_cast<double>(integer->get());
  if (const auto* floating_point = node_->value.as_floating_point()) number = floating_point->get();
  const bool is_in_range = number >= min && number <= max;
  if (!is_in_range) throw_mismatch(fmt::format("a number from {} to {}", min, max));
  return number;
}

std::vector<ConfigValue> ConfigValue::to_array(size_t min_size, size_t max_size) const {
  const toml::array* array = node_->value.as_array();
  if (array == nullptr) throw_mismatch("an array");
  if (array->size() < min_size) throw_mismatch(fmt::format("at least {} elements", min_size));
  if (array->size() > max_size) throw_mismatch(fmt::format("at most {} elements", max_size));
  std::vector<ConfigValue> elements;
  for (const toml::node& element : *array) {
    elements.push_back({document_, {element}, fmt::format("{}[{}]", name_, elements.size())});
  }
  return elements;
}

std::filesystem::path ConfigValue::to_path() const { return document_->path.parent_path() / to_string(); }

IpAddress ConfigValue::to_ip_address() const {
  const auto address = IpAddress::parse(to_string());
  if (!address) throw_mismatch("an IP address");
  return *address;
}

IpPrefix ConfigValue::to_ip_prefix() const {
  const auto prefix = IpPrefix::parse(to_string());
  if (!prefix) throw_mismatch("ADDRESS/LENGTH");
  return *prefix;
}

SocketAddress ConfigValue::to_socket_address() const {
  const auto address = SocketAddress::parse(to_string());
  if (!address) throw_mismatch("ADDRESS:PORT");
  return *address;
}

HostAndPort ConfigValue::to_host_and_port() const {
  auto result = HostAndPort::parse(to_string());
  if (!result) throw_mismatch("HOST:PORT");
  return *std::move(result);
}

size_t ConfigValue::to_choice_index(const std::vector<std::string_view>& choices) const {
  const auto match = is_string() ? std::ranges::find(choices, to_string()) : choices.end();
  if (match == choices.end()) throw_mismatch(fmt::format("one of '{}'", fmt::join(choices, "', '")));
  return static_cast<size_t>(match - choices.begin());
}

void ConfigValue::throw_error(std::string_view cause) const {
  const uint32_t line = std::max<uint32_t>(node_->value.source().begin.line, 1);
  throw ConfigError(
      fmt::format("{}:{}: {}{}{}", document_->path.string(), line, name_, name_.empty() ? "" : ": ", cause));
}

void ConfigValue::throw_mismatch(std::string_view expected) const {
  throw_error(fmt::format("expected {}, got {}", expected, describe_node(node_->value)));
}

// NOLINTNEXTLINE(misc-no-recursion): toml++ and check_key_depth() limit the nesting depth.
void ConfigValue::reject_unknown_keys() const {
  if (node_->value.is_array()) {
    for (const ConfigValue& element : to_array()) element.reject_unknown_keys();
  } else if (const toml::table* table = node_->value.as_table()) {
    for (const auto& [key, child] : *table) {
      const ConfigValue value(document_, {child}, join_name(name_, key.str()));
      if (!document_->read_nodes.contains(&child)) value.throw_error("unknown key");
      value.reject_unknown_keys();
    }
  }
}

ConfigFile::ConfigFile(const std::filesystem::path& path) : ConfigFile(path, read_text_file(path)) {}

ConfigFile::ConfigFile(const std::filesystem::path& path, std::string_view text) : root_(parse_root(path, text)) {}

const std::filesystem::path& ConfigFile::get_path() const { return root_.document_->path; }

std::vector<std::string> ConfigFile::list_changed_keys(const ConfigFile& other) const {
  const toml::table& first = root_.document_->root;
  const toml::table& second = other.root_.document_->root;
  std::set<std::string> keys;
  for (const toml::table* table : {&first, &second}) {
    for (const auto& [key, value] : *table) {
      if (first[key] != second[key]) keys.emplace(key.str());
    }
  }
  return {keys.begin(), keys.end()};
}

ConfigValue ConfigFile::parse_root(const std::filesystem::path& path, std::string_view text) {
  check_key_depth(path, text);
  auto document = std::make_shared<ConfigValue::Document>();
  document->path = path;
  try {
    document->root = toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
  return {document, {document->root}, ""};
}

}  // namespace stackbond
