#include "lab/hosts/roles.h"

#include <spdlog/spdlog.h>

#include "lab/deployment/configuration.h"
#include "ledger/etcd/etcd_store.h"
#include "net/daemon_main.h"

namespace stackbond::lab {
namespace {

HostRecord run_role(const HostRun& run) {
  const HostRole role = run.options.id.role;
  if (is_daemon_role(role)) return run_daemon(run);
  if (role == HostRole::observer) return run_observer(run);
  return role == HostRole::core ? run_core(run) : run_sites(run);
}

}  // namespace

bool run_host(const HostOptions& options) {
  const HostRun run = load_host_run(options);
  std::filesystem::create_directories(options.output_directory);
  raise_descriptor_limit();
  const HostRecord record = run_role(run);
  write_host_record(options.output_directory, record);
  for (const std::string& failure : record.failures) spdlog::error("{}", failure);
  return record.failures.empty();
}

void access_ledger(const HostRun& run, Duration timeout, const std::function<void(LedgerClient&)>& function) {
  EtcdStore store({.endpoints = list_ledger_endpoints(run.deployment)});
  LedgerClient client(store, timeout);
  function(client);
}

}  // namespace stackbond::lab
