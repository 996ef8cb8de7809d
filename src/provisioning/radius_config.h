#pragma once

// The configuration file of stackbond-radius. Each function throws ConfigError.

#include <optional>
#include <string>
#include <vector>

#include "base/config_file.h"
#include "base/time.h"
#include "crypto/group_keyring.h"
#include "ledger/etcd/etcd_options.h"
#include "provisioning/default_rates.h"

namespace stackbond::radius {

inline constexpr size_t max_server_count = 8;

// Returns the values of Filter-Id, Framed-Pool and Mikrotik-Address-List with which billing systems usually block.
std::vector<std::string> list_default_block_attributes();

// The keys that are the same on every host, and form the table `radius` of a plan.
struct GroupOptions {
  // In the order of preference. An empty list turns the function off.
  std::vector<SocketAddress> authorization_servers;
  std::vector<SocketAddress> accounting_servers;
  std::vector<IpAddress> coa_clients;
  std::string secret;
  // A server identifies a session by these two as well, so they must not depend on the host that sends a request.
  IpAddress nas_address;
  std::string nas_identifier = "stackbond";
  // The User-Password of every subscriber. If it is empty, the subscriber's name is sent.
  std::string password;
  Duration authorization_interval = 3600s;
  Duration interim_interval = 600s;
  // Whether answers, CoA-Requests and Disconnect-Requests must have a Message-Authenticator. Without a value, only an
  // answer must, and only once its server has sent one in an answer with the same code.
  std::optional<bool> requires_message_authenticator;
  // Replaces it for CoA-Requests and Disconnect-Requests.
  std::optional<bool> coa_requires_message_authenticator;
  // Each is "NAME" or "NAME=VALUE", with the wildcards of a shell.
  std::vector<std::string> block_attributes = list_default_block_attributes();
  std::vector<std::string> ignored_attributes;
  // A Framed-IP-Address in one of these blocks, unless a pool has it. The default covers Splynx's reject pools.
  std::vector<IpPrefix> block_prefixes{{IpAddress::from_ipv4(0x0afa'0000), 16}};
  // These two are like block_attributes and block_prefixes, and take precedence. They restrict instead of suspending.
  std::vector<std::string> restrict_on;
  std::vector<IpPrefix> restrict_addresses;
  DefaultRates default_rates;
};

struct Config {
  std::string name;
  GroupOptions options;
  std::optional<SocketAddress> coa_address;
  std::filesystem::path group_key_path;
  GroupKeyring group_key;
  EtcdOptions ledger;
  // See LedgerClient.
  std::vector<IpPrefix> subscriber_prefixes;
};

GroupOptions read_group_options(const ConfigValue& table);
// Returns the TOML lines that read_group_options() reads, with the secret in `secret_file`.
std::string format_group_options(const GroupOptions& options, std::string_view secret_file);
// Returns the addresses of the servers and the CoA clients, and nas_address.
std::vector<IpAddress> list_peer_addresses(const GroupOptions& options);
Config read_config(const ConfigFile& file);

}  // namespace stackbond::radius
