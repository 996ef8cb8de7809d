#pragma once

// The commands of `stackbondctl subscriber`. Invalid arguments throw std::invalid_argument.

#include <sstream>
#include <vector>

#include "ctl/agent_config_text.h"
#include "ctl/cli/context.h"
#include "ctl/cli/report.h"
#include "ctl/provisioning.h"

namespace stackbond::ctl {

// Reads a file of subscribers in any format, up to a size limit.
std::istringstream read_input_file(const std::string& path);
// Reads lines of "NAME PUBLIC_KEY". Empty lines and lines that start with # are ignored.
std::vector<SubscriberChange> read_subscriber_file(const std::string& path);

// Both apply `changes`. The first lists the subscribers, and the second counts them.
Report run_subscriber_change(LedgerClient& client, const std::vector<SubscriberChange>& changes);
Report run_subscriber_import(LedgerClient& client, const std::vector<SubscriberChange>& changes);
Report run_subscriber_remove(LedgerClient& client, const std::string& name);
Report run_subscriber_list(LedgerClient& client, const SubscriberPage& page);
Report run_subscriber_export(LedgerClient& client, char separator);
// Throws std::runtime_error unless every gateway answers.
Report run_subscriber_usage(Context& context, char separator);
// `values` needs no subscriber_id.
Report run_subscriber_config(LedgerClient& client, const std::string& name, AgentConfigValues values);

}  // namespace stackbond::ctl
