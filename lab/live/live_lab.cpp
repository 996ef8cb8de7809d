#include "lab/live/live_lab.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "ledger/keys.h"

namespace stackbond::lab {
namespace {

using Json = nlohmann::ordered_json;

Scenario reduce_scenario(const Scenario& original) {
  Scenario reduced = original;
  reduced.faults.clear();
  reduced.traffic.rate_mbps = {};
  for (SiteGroup& group : reduced.groups) group.count = 0;
  size_t site_count = 0;
  for (size_t round = 0; round < max_live_site_count; ++round) {
    for (size_t index = 0; index < original.groups.size() && site_count < max_live_site_count; ++index) {
      if (round >= original.groups[index].count) continue;
      ++reduced.groups[index].count;
      ++site_count;
    }
  }
  return reduced;
}

CorePortKind choose_live_core_port(const ServerSettings& settings) {
  if (settings.core_port == CorePortKind::geneve) {
    throw std::invalid_argument("up needs servers.core_port = \"ip\" or \"tun\": its core is a plain Linux router");
  }
  return settings.core_port.value_or(CorePortKind::ip);
}

Json describe_hosts(const Deployment& deployment, FabricHost::Role role, size_t count) {
  Json hosts = Json::array();
  for (FabricHost host{role}; host.index < count; ++host.index) {
    hosts.push_back({{"name", host.get_name()},
                     {"namespace", deployment.get_namespace(host).get_name()},
                     {"pid", deployment.get_process_id(host)}});
  }
  return hosts;
}

Json describe_site(const LiveSite& site) {
  const ledger::BundleRecord& record = site.get_subscriber().record;
  return {{"name", record.name()},
          {"namespace", site.get_namespace().get_name()},
          {"address", IpAddress::from_ipv4(record.ipv4_address()).to_string()},
          {"ipv6_address", get_addresses(record).get_ipv6_address().to_string()},
          {"pid", site.get_agent().get_process_id()}};
}

}  // namespace

LiveLab::LiveLab(const Scenario& scenario, const std::filesystem::path& directory, const std::string& namespace_prefix)
    : scenario_(reduce_scenario(scenario)),
      plans_(plan_sites(scenario_)),
      deployment_({.servers = scenario.servers,
                   .core_port = choose_live_core_port(scenario.servers),
                   .has_local_channel_addresses = false,
                   .directory = directory,
                   .namespace_prefix = namespace_prefix}) {
  create_sites(namespace_prefix);
  poll(read_monotonic_clock());
}

void LiveLab::create_sites(const std::string& namespace_prefix) {
  std::vector<Key> private_keys;
  std::vector<Key> public_keys;
  while (private_keys.size() < plans_.size()) {
    private_keys.push_back(SystemRandom().generate_array<sizeof(Key)>());
    public_keys.push_back(KeyPair::from_private_key(private_keys.back()).public_key);
  }
  const std::vector<Subscriber> subscribers = deployment_.provision_sites(public_keys);

  std::vector<AccessChannel> channels;
  for (size_t site_index = 0; site_index < plans_.size(); ++site_index) {
    const std::vector<ChannelPlan>& plans = plans_[site_index].channels;
    const LiveSite& site = sites_.emplace_back(deployment_, namespace_prefix, subscribers[site_index],
                                               private_keys[site_index], plans.size());
    first_channel_indexes_.push_back(channels.size());
    for (size_t index = 0; index < plans.size(); ++index) {
      channels.push_back(site.create_channel(index, scenario_.profiles[plans[index].profile_index], plans[index]));
    }
  }
  access_network_ = std::make_unique<AccessNetwork>(deployment_.get_namespace(sites_host), std::move(channels));
}

std::vector<std::string> LiveLab::list_unjoined_sites() const {
  if (const auto failures = deployment_.get_failures(); !failures.empty()) throw std::runtime_error(failures.front());
  std::vector<std::string> names;
  for (const LiveSite& site : sites_) {
    if (const auto failure = site.get_agent().find_failure()) throw std::runtime_error(*failure);
    if (!site.has_joined()) names.push_back(site.get_subscriber().record.name());
  }
  return names;
}

bool LiveLab::are_all_channels_up() const {
  std::vector<BundleId> bundle_ids;
  for (const LiveSite& site : sites_) bundle_ids.push_back(site.get_subscriber().id);
  size_t up_count = 0;
  for (size_t index = 0; index < scenario_.servers.count; ++index) {
    const management::Response response = deployment_.query_server(index, bundle_ids);
    for (const management::OwnedBundle& bundle : response.owned_bundles()) {
      for (const management::Channel& channel : bundle.channels()) up_count += channel.state() == "up" ? 1 : 0;
    }
  }
  return up_count >= first_channel_indexes_.back() + plans_.back().channels.size();
}

TimePoint LiveLab::schedule_faults(const std::filesystem::path& path, TimePoint origin) {
  const std::vector<Fault> faults = load_faults(path, scenario_);
  deployment_.schedule_faults(faults, origin);
  TimePoint last_time = origin;
  for (const Fault& fault : faults) {
    scenario_.faults.push_back(fault);
    if (fault.is_site_fault()) schedule_site_fault(scenario_.faults.size() - 1, origin);
    last_time = std::max(last_time, origin + fault.start + fault.duration.value_or(0s));
  }
  return last_time;
}

void LiveLab::schedule_site_fault(size_t fault_index, TimePoint origin) {
  const Fault& fault = scenario_.faults[fault_index];
  for (const FaultTarget& target : select_fault_targets(scenario_, fault_index, plans_)) {
    if (fault.kind == FaultKind::site_power_loss) {
      sites_[target.site_index].add_power_loss(fault, origin, target.redial_delay);
      continue;
    }
    for (size_t index = 0; index < plans_[target.site_index].channels.size(); ++index) {
      if ((target.channel_mask >> index & 1) == 0) continue;
      access_network_->add_fault(first_channel_indexes_[target.site_index] + index, fault, origin);
    }
  }
}

void LiveLab::poll(TimePoint now) {
  for (LiveSite& site : sites_) site.update_power(now);
  std::vector<pid_t> process_ids = list_process_ids();
  if (process_ids == written_process_ids_) return;
  const std::filesystem::path& directory = deployment_.get_directory();
  write_text_file(directory / "topology.json.new", format_topology());
  std::filesystem::rename(directory / "topology.json.new", directory / "topology.json");
  written_process_ids_ = std::move(process_ids);
}

std::vector<pid_t> LiveLab::list_process_ids() const {
  std::vector<pid_t> ids;
  for (const FabricHost host : list_fabric_hosts(scenario_.servers.count, deployment_.get_gateway_count())) {
    if (host.role <= FabricHost::Role::gateway) ids.push_back(deployment_.get_process_id(host));
  }
  for (const LiveSite& site : sites_) ids.push_back(site.get_agent().get_process_id());
  return ids;
}

std::string LiveLab::format_topology() const {
  Json topology{{"ctl_config", deployment_.get_directory() / "ctl.toml"},
                {"core",
                 {{"namespace", deployment_.get_namespace(core_host).get_name()},
                  {"address", core_ipv4_address},
                  {"ipv6_address", core_ipv6_address},
                  {"bypass_address", core_host.get_address().to_string()}}},
                {"router", {{"namespace", deployment_.get_namespace(sites_host).get_name()}}},
                {"servers", describe_hosts(deployment_, FabricHost::Role::server, scenario_.servers.count)},
                {"gateways", describe_hosts(deployment_, FabricHost::Role::gateway, deployment_.get_gateway_count())}};
  for (const LiveSite& site : sites_) topology["sites"].push_back(describe_site(site));
  return topology.dump(2) + "\n";
}

}  // namespace stackbond::lab
