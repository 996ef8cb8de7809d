#pragma once

// The commands of `stackbondctl subscriber`. Invalid arguments throw std::invalid_argument.

#include <sstream>
#include <vector>

#include "agent/daemon/agent_config_text.h"
#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/provisioning.h"
#include "wire/enrolment.h"

namespace stackbond::ctl {

// Reads a file of subscribers in any format, up to a size limit.
std::istringstream read_input_file(const std::string& path);
// Reads lines of "NAME PUBLIC_KEY". Empty lines and lines that start with # are ignored.
std::vector<SubscriberChange> read_subscriber_file(const std::string& path);

// Both apply `changes`. The first lists the subscribers, and the second counts them. A change that stops a
// site's traffic sets the report's error unless the hosts confirm that.
Report run_subscriber_change(Context& context, const std::vector<SubscriberChange>& changes);
Report run_subscriber_import(Context& context, const std::vector<SubscriberChange>& changes);
Report run_subscriber_remove(Context& context, const std::string& name);
Report run_subscriber_list(LedgerClient& client, const SubscriberPage& page);
Report run_subscriber_export(LedgerClient& client, char separator);
// Reads one name per line, with the same exceptions as read_subscriber_file().
std::vector<SubscriberChange> read_name_file(const std::string& path);
// Gives each subscriber a new one-time token. `token` needs no subscriber_id and no secret.
Report run_subscriber_token(LedgerClient& client, std::vector<SubscriberChange> changes, EnrolmentToken token,
                            Duration validity);
// `values` needs no subscriber_id.
Report run_subscriber_config(LedgerClient& client, const std::string& name, AgentConfigValues values);

}  // namespace stackbond::ctl
