#include "ctl/cli/pool_commands.h"

#include "operations/provisioning_commands.h"
#include "wire/site_documents.h"

namespace stackbond::ctl {
namespace {

struct PoolArguments {
  // An IPv4 prefix. Except for `add`, it may be a name.
  std::string selector;
  std::string ipv6_prefix;
  uint16_t gateway_id = 0;
  int ipv6_length = 64;
  Pool pool;
  PoolChange change;

  [[nodiscard]] Pool make_pool() const {
    Pool result = pool;
    result.ipv4_prefix = parse_prefix(selector);
    if (!ipv6_prefix.empty()) result.ipv6_prefix = parse_prefix(ipv6_prefix);
    result.gateway_id = GatewayId{gateway_id};
    result.ipv6_length = static_cast<uint8_t>(ipv6_length);
    if (gateway_id == 0 && result.shard_count == 0) result.shard_count = choose_shard_count(result);
    return result;
  }
};

void add_pool_options(CLI::App& command, PoolArguments& arguments) {
  command.add_option("PREFIX", arguments.selector, "IPv4 prefix, such as 100.64.0.0/16")->required();
  command.add_option("--ipv6", arguments.ipv6_prefix, "IPv6 prefix from which each subscriber gets a prefix");
  command.add_option("--ipv6-length", arguments.ipv6_length, "The length of that prefix, such as 56")
      ->check(CLI::Range(int{min_delegated_length}, 64))
      ->capture_default_str()
      ->needs("--ipv6");
  command.add_option("--name", arguments.pool.settings.name, "The name for --pool and Framed-Pool");
  command.add_flag("--manual", arguments.pool.settings.is_manual,
                   "Reserve it for subscribers that name the pool or one of its addresses");
  command.add_flag("--all-addresses", arguments.pool.uses_all_addresses,
                   "Leave no address to the gateways' probes, which then need another pool");
  command
      .add_option("--shards", arguments.pool.shard_count,
                  "Divide the pool among so many shards: a power of two, by default up to 32")
      ->check(CLI::Range(1U, max_shard_count));
  command
      .add_option("--gateway", arguments.gateway_id, "Keep the pool whole, at the gateway with this id while it runs")
      ->check(CLI::Range(1, 65535))
      ->excludes("--shards");
}

}  // namespace

void add_pool_commands(CLI::App& group, const CommandHost& host) {
  const auto arguments = std::make_shared<PoolArguments>();
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  const auto add_selecting_command = [&](const char* name, const char* description,
                                         const std::function<Report()>& run) {
    CLI::App* const command = host.add_command(group, name, description, run);
    command->add_option("POOL", arguments->selector, "Its IPv4 prefix or its name")->required();
    return command;
  };
  add_pool_options(*host.add_command(group, "add", "Add an address pool",
                                     [=] {
                                       const Pool pool = arguments->make_pool();
                                       return run_pool_add(host.connect_to_group(), pool);
                                     }),
                   *arguments);
  CLI::App* const set = add_selecting_command("set", "Rename or reserve a pool", [=] {
    return run_pool_change(get_ledger(), arguments->selector, arguments->change);
  });
  set->add_option_function<std::string>(
      "--name", [arguments](const std::string& name) { arguments->change.name = name; },
      "An empty one removes the name");
  // CLI11 assigns false to a variable of an absent flag.
  set->add_flag_function(
      "--manual,!--automatic", [arguments](int64_t count) { arguments->change.is_manual = count > 0; },
      "Reserve it, or end that");
  add_selecting_command("disable", "Give no further address of a pool to any subscriber",
                        [=] { return run_pool_change(get_ledger(), arguments->selector, {.is_disabled = true}); });
  add_selecting_command("enable", "Undo `disable`",
                        [=] { return run_pool_change(get_ledger(), arguments->selector, {.is_disabled = false}); });
  add_selecting_command("remove", "Remove a pool that has no subscriber",
                        [=] { return run_pool_remove(get_ledger(), arguments->selector); });
  host.add_command(group, "list", "List the pools", [=] { return run_pool_list(get_ledger()); });
}

}  // namespace stackbond::ctl
