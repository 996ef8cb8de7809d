#pragma once

// The processes of a multi-host run. Each function returns its record when the run has ended, and throws
// std::runtime_error if the run does not start.

#include "lab/hosts/host_record.h"
#include "provisioning/ledger_client.h"

namespace stackbond::lab {

// Provisions the sites, chooses time 0, and reads what an operator can read.
HostRecord run_observer(const HostRun& run);
// Runs a ledger member, a gateway or a server as a child process, which ends with this one.
HostRecord run_daemon(const HostRun& run);
// Exchanges Geneve datagrams with one gateway, or with all, on behalf of the site hosts.
HostRecord run_core(const HostRun& run);
// Runs the sites whose index modulo the number of site hosts is this host's index.
HostRecord run_sites(const HostRun& run);

// Runs the role of `options`, writes its record and returns false if the record has a failure.
bool run_host(const HostOptions& options);

// Calls `function` with a client of the run's ledger.
void access_ledger(const HostRun& run, Duration timeout, const std::function<void(LedgerClient&)>& function);

}  // namespace stackbond::lab
