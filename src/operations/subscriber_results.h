#pragma once

// What follows a change of subscribers, in a command and in the API.

#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/provisioning.h"
#include "wire/enrolment.h"

namespace stackbond::ctl {

// Returns an element of `subscriber list`.
Json describe_settings(const Subscriber& subscriber);
std::vector<std::string> make_address_warnings(const std::vector<Subscriber>& subscribers);

// Both return an empty text if the hosts confirm that the changes stop or limit the traffic, and otherwise the
// cause. `subscribers` are the results of the changes.
std::string confirm_subscriber_fences(Context& context, const std::vector<Subscriber>& subscribers);
std::string confirm_changes(Context& context, const std::vector<SubscriberChange>& changes,
                            const std::vector<Subscriber>& subscribers);

ledger::Enrolment make_enrolment(const EnrolmentSecret& secret, WallTime expiry_time);

}  // namespace stackbond::ctl
