#include "agent/daemon/agent_config_text.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <sstream>

namespace stackbond {

std::string quote_toml_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_agent_config(const AgentConfigValues& values) {
  std::vector<std::string> routes;
  routes.reserve(values.routes.size());
  for (const IpPrefix& route : values.routes) routes.push_back(quote_toml_string(route.to_string()));
  std::string text = fmt::format(
      "version = 1\nsubscriber_id = {}\nprivate_key_file = {}\ngroup_public_key = {}\nserver = {}\nroutes = [{}]\n",
      to_underlying(values.subscriber_id), quote_toml_string(values.private_key_file),
      quote_toml_string(encode_key(values.group_public_key)), quote_toml_string(values.server.to_string()),
      fmt::join(routes, ", "));
  for (const std::string& interface : values.interfaces) {
    text += fmt::format("\n[[channels]]\ninterface = {}\n", quote_toml_string(interface));
  }
  return text;
}

}  // namespace stackbond
