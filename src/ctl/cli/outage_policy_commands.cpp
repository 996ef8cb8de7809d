#include "ctl/cli/outage_policy_commands.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "ledger/history_records.h"
#include "ledger/keys.h"
#include "provisioning/change_fence.h"
#include "provisioning/subscriber_change.h"
#include "wire/outage_policy.h"

namespace stackbond::ctl {
namespace {

OutagePolicy parse_outage_policy(const std::string& text) {
  OutagePolicy policy;
  if (text == "never") return policy;
  if (!absl::SimpleAtoi(text, &policy.fallback_delay_s) ||
      policy.fallback_delay_s < OutagePolicy::min_fallback_delay_s ||
      policy.fallback_delay_s > OutagePolicy::max_fallback_delay_s) {
    throw std::invalid_argument(fmt::format("invalid --fallback-after {}: expected never, or {} to {} seconds",
                                            quote_input(text), OutagePolicy::min_fallback_delay_s,
                                            OutagePolicy::max_fallback_delay_s));
  }
  return policy;
}

Report describe_outage_policy(uint32_t delay_s) {
  if (delay_s == 0)
    return {{{"fallback_after_s", nullptr}}, "a site without service never falls back to its uplinks\n"};
  return {{{"fallback_after_s", delay_s}},
          fmt::format("a site without service falls back to its uplinks after {} s\n", delay_s)};
}

Report run_outage_policy_show(LedgerClient& client) {
  ledger::OutagePolicyRecord record;
  if (!record.ParseFromString(client.read_keys({std::string(outage_policy_key)}).front().value))
    throw std::runtime_error("the ledger's outage policy is malformed; set it again");
  return describe_outage_policy(record.fallback_delay_s());
}

Report run_outage_policy_set(LedgerClient& client, OutagePolicy policy) {
  ledger::OutagePolicyRecord record;
  record.set_fallback_delay_s(policy.fallback_delay_s);
  const std::string key(outage_policy_key);
  const std::string value = record.SerializeAsString();
  const std::string detail =
      "fallback_after=" + (policy.fallback_delay_s == 0 ? "never" : std::to_string(policy.fallback_delay_s));
  while (true) {
    ChangeFence fence(client, outage_policy_subject);
    const KeyValue current = client.read_keys({key}).front();
    Transaction transaction{{{key, current.revision}}};
    if (current.revision == 0 || current.value != value) {
      transaction.writes = {
          {key, value}, make_audit_write(outage_policy_subject, "set outage policy", {detail}, client.create_stamp())};
    }
    if (fence.commit_change(transaction)) return describe_outage_policy(policy.fallback_delay_s);
  }
}

}  // namespace

void add_outage_policy_commands(CLI::App& group, const CommandHost& host) {
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  host.add_command(group, "show", "Print the policy", [=] { return run_outage_policy_show(get_ledger()); });
  const auto delay_text = std::make_shared<std::string>();
  CLI::App* set = host.add_command(group, "set", "Change the policy of every site", [=] {
    const OutagePolicy policy = parse_outage_policy(*delay_text);
    return run_outage_policy_set(get_ledger(), policy);
  });
  set->add_option("--fallback-after", *delay_text, "Seconds without service until a site uses its uplinks directly")
      ->type_name("SECONDS|never")
      ->required();
}

}  // namespace stackbond::ctl
