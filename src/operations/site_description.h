#pragma once

// What a site's agent has reported, in the output of the commands.

#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/site_query.h"

namespace stackbond::ctl {

// Adds the keys of the site to the JSON of `show bundle`, and those of each channel to its element of "channels".
void add_site_description(const ledger::BundleRecord& record, const SiteView& site, Json& bundle);
// Both take the result of add_site_description(). The first has the lines of the heading, and the second the tables.
std::string format_site_summary(const Json& bundle);
std::string format_site_tables(const Json& bundle);

// `subscriber usage --channels`.
Report run_channel_usage(Context& context, char separator);

}  // namespace stackbond::ctl
