#include "lab/live/live_site.h"

#include <fmt/format.h>
#include <ifaddrs.h>

#include "net/native_address.h"

namespace stackbond::lab {
namespace {

constexpr const char* published_name = "stackbond.test";

std::string format_agent_config(const Deployment& deployment, const Subscriber& subscriber, size_t channel_count) {
  const bool has_name = deployment.get_published_addresses().size() > 1;
  std::string text = fmt::format(
      R"(version = 1
subscriber_id = {}
private_key_file = "{}.key"
group_public_key = "{}"
server = "{}:{}"
device = "bond0"
routes = ["{}", "{}"]
)",
      to_underlying(subscriber.id), subscriber.record.name(), encode_key(deployment.get_group_public_key()),
      has_name ? published_name : get_published_address().address.to_string(), published_port, core_ipv4_prefix,
      core_ipv6_prefix);
  for (size_t index = 0; index < channel_count; ++index) {
    text += fmt::format("\n[[channels]]\ninterface = \"wan{}\"\n", index);
  }
  return text;
}

// The agent resolves the published name from its own /etc/hosts, so the host's resolver is not involved.
void add_hosts_file(const Deployment& deployment, ProcessOptions& process) {
  std::string text;
  for (const SocketAddress& published : deployment.get_published_addresses()) {
    text += fmt::format("{} {}\n", published.address.to_string(), published_name);
  }
  const std::filesystem::path& directory = deployment.get_directory();
  write_text_file(directory / "hosts", text);
  write_text_file(directory / "host.conf", "multi on\n");
  process.bind_mounts = {{directory / "hosts", "/etc/hosts"}, {directory / "host.conf", "/etc/host.conf"}};
}

ProcessOptions prepare_agent(const Deployment& deployment, const NetworkNamespace& network_namespace,
                             const Subscriber& subscriber, const Key& private_key, size_t channel_count) {
  const std::string stem = deployment.get_directory() / subscriber.record.name();
  replace_key_file(stem + ".key", private_key);
  write_text_file(stem + ".toml", format_agent_config(deployment, subscriber, channel_count));
  std::filesystem::create_directory(stem);
  ProcessOptions process{.arguments = {"env", "STATE_DIRECTORY=" + stem, get_sibling_program("stackbond-agent"),
                                       "--config", stem + ".toml"},
                         .network_namespace = &network_namespace,
                         .output_path = stem + ".log"};
  if (deployment.get_published_addresses().size() > 1) add_hosts_file(deployment, process);
  return process;
}

}  // namespace

LiveSite::LiveSite(const Deployment& deployment, const std::string& namespace_prefix, Subscriber subscriber,
                   const Key& private_key, size_t channel_count)
    : subscriber_(std::move(subscriber)),
      namespace_(namespace_prefix + "-" + subscriber_.record.name()),
      agent_(subscriber_.record.name(),
             prepare_agent(deployment, namespace_, subscriber_, private_key, channel_count)) {
  namespace_.configure_bulk_tcp();
}

AccessChannel LiveSite::create_channel(size_t index, const ChannelProfile& profile, const ChannelPlan& plan) const {
  const std::string name = fmt::format("wan{}", index);
  const uint32_t address = 0xc0a80002 + static_cast<uint32_t>(index << 8);
  AccessChannel channel{namespace_.open_tun_device(name), {profile, plan, read_monotonic_clock()}, address};
  // The rule sends a socket that is bound to the channel's address, such as an MPTCP subflow, out of this interface.
  const size_t route_number = 100 + index;
  namespace_.run_ip_commands(
      {fmt::format("link set {} addrgenmode none", name),
       fmt::format("link set {} mtu {} txqueuelen 5000 up", name, std::max<size_t>(profile.mtu_bytes, 1500)),
       fmt::format("address add {}/24 dev {}", IpAddress::from_ipv4(address).to_string(), name),
       fmt::format("route add default dev {} metric {}", name, route_number),
       fmt::format("route add default dev {} table {}", name, route_number),
       fmt::format("rule add from 192.168.{}.0/24 table {}", index, route_number)});
  return channel;
}

void LiveSite::add_power_loss(const Fault& fault, TimePoint origin, Duration redial_delay) {
  const TimePoint start = origin + fault.start;
  for (PowerLoss& earlier : power_losses_) {
    if (earlier.start < start && start < earlier.redial_time) earlier.redial_time = std::max(earlier.end, start);
  }
  power_losses_.push_back({start, no_deadline, no_deadline});
  if (!fault.duration) return;
  power_losses_.back().end = start + *fault.duration;
  power_losses_.back().redial_time = power_losses_.back().end + redial_delay;
}

void LiveSite::update_power(TimePoint now) {
  const auto has_started = [&](const PowerLoss& loss) { return loss.start <= now; };
  if (std::ranges::any_of(power_losses_, has_started)) agent_.set_run_state(RunState::killed);
  std::erase_if(power_losses_, [&](const PowerLoss& loss) { return loss.redial_time <= now; });
  if (std::ranges::none_of(power_losses_, has_started)) agent_.set_run_state(RunState::running);
}

bool LiveSite::has_joined() const {
  ifaddrs* list = nullptr;
  namespace_.run_inside([&] { check_system_call(getifaddrs(&list), "getifaddrs"); });
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if (from_native_address(entry->ifa_addr).address.to_ipv4() == subscriber_.record.ipv4_address()) return true;
  }
  return false;
}

}  // namespace stackbond::lab
