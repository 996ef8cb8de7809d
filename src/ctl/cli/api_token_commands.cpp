#include "ctl/cli/api_token_commands.h"

#include <fmt/core.h>

#include "provisioning/api_tokens.h"

namespace stackbond::ctl {
namespace {

struct TokenArguments {
  std::string name;
  std::string role;
};

Report run_api_token_list(LedgerClient& client) {
  Json rows = Json::array();
  for (const auto& [name, record] : read_api_tokens(client)) {
    rows.push_back(
        {{"name", name}, {"role", record.role()}, {"created", format_wall_time(to_wall_time(record.creation_time()))}});
  }
  return {{{"tokens", rows}}, format_table(rows, {"name", "role", "created"})};
}

}  // namespace

void add_api_token_commands(CLI::App& group, const CommandHost& host) {
  const auto arguments = std::make_shared<TokenArguments>();
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  CLI::App* const add = host.add_command(group, "add", "Print a new token; it cannot be read again", [=] {
    const ApiRole role = parse_api_role(arguments->role);
    const std::string token = add_api_token(get_ledger(), arguments->name, role);
    return Report{{{"name", arguments->name}, {"role", arguments->role}, {"token", token}}, token + '\n'};
  });
  add->add_option("NAME", arguments->name, "The audit log names it")->required();
  add->add_option("--role", arguments->role, "read, support, provision or admin")->required();
  host.add_command(
          group, "remove", "Revoke a token",
          [=] {
            remove_api_token(get_ledger(), arguments->name);
            return Report{{{"removed", arguments->name}}, fmt::format("removed the token {}\n", arguments->name)};
          })
      ->add_option("NAME", arguments->name, "Token name")
      ->required();
  host.add_command(group, "list", "List the tokens", [=] { return run_api_token_list(get_ledger()); });
}

}  // namespace stackbond::ctl
