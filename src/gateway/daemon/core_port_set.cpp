#include "gateway/daemon/core_port_set.h"

#include <netdb.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <condition_variable>
#include <thread>

#include "base/timing.h"
#include "gateway/daemon/carrier_monitor.h"
#include "gateway/daemon/core_link.h"
#include "gateway/daemon/destination_table.h"
#include "gateway/daemon/packet_merger.h"
#include "gateway/daemon/qdisc_monitor.h"
#include "monitoring/bird_monitor.h"
#include "net/bpf/ring_reader.h"
#include "net/native_address.h"
#include "net/netlink.h"
#include "wire/ip_packet.h"
#include "wire/offloaded_packet.h"

namespace stackbond {
namespace {

static_assert(CorePortSet::max_thread_count == max_core_thread_count);

// A router's new Ethernet address applies within this time.
constexpr Duration link_refresh_interval = 100ms;
// With receive packet steering, the filter of a TUN device may run after a write has returned.
constexpr int max_unfiltered_write_count = 2;

std::vector<IpAddress> resolve_private_host(const std::string& host) {
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, nullptr, &list); error != 0) {
    spdlog::warn("subscribers can reach {} unless private_prefixes has its address: {}", host, gai_strerror(error));
  }
  std::vector<IpAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(from_native_address(entry->ai_addr).address);
  }
  freeaddrinfo(list);
  return addresses;
}

IpAddress get_geneve_peer(const CorePortConfig& config) {
  const auto* geneve = std::get_if<GeneveLinkConfig>(&config.link);
  return geneve != nullptr ? geneve->remote_address.address : IpAddress{};
}

}  // namespace

struct CorePortSet::State {
  State(const CorePortConfig& config, size_t thread_count, FileDescriptor inherited)
      : programs(thread_count, config.ring_size, config.max_bundle_count, get_geneve_peer(config)),
        destinations(programs, thread_count),
        qdiscs(thread_count),
        link(std::visit(
            [&](const auto& value) { return open_core_link(value, programs, thread_count, std::move(inherited)); },
            config.link)),
        bird_socket_path(config.bird_socket_path) {}

  // `change` edits a copy of policy_inputs.
  template <typename Function>
  void update_policy(const Function& change) {
    const std::scoped_lock lock(mutex);
    AddressPolicy::Inputs inputs = policy_inputs;
    change(inputs);
    if (policy && inputs == policy_inputs) return;
    auto next = std::make_shared<const AddressPolicy>(inputs);
    for (const IpAddress& address : next->get_reserved_addresses()) {
      if (!policy || !policy->is_reserved(address)) programs.set_reserved(address, true);
    }
    for (const IpAddress& address : policy ? policy->get_reserved_addresses() : std::set<IpAddress>()) {
      if (!next->is_reserved(address)) programs.set_reserved(address, false);
    }
    policy_inputs = std::move(inputs);
    policy = std::move(next);
    ++policy_version;
  }

  void refresh_link() {
    link->refresh_state();
    qdiscs.set_devices(link->list_monitored_indexes());
    lost_uplink_mask = link->has_lost_default_route() ? query_established_routers() : 0;
  }

  // Returns a bit for each router. BIRD ends a session before it removes that session's routes, so a session that is up
  // after the default route has gone shows that the router has withdrawn it.
  [[nodiscard]] uint32_t query_established_routers() const {
    uint32_t mask = 0;
    const management::RoutingStatus status = read_routing_status(bird_socket_path);
    for (const management::BgpSession& session : status.sessions()) {
      for (uint32_t index = 0; index < link->get_router_count(); ++index) {
        if (session.is_established() && session.router_address() == link->get_router_name(index)) mask |= 1U << index;
      }
    }
    return mask;
  }

  void refresh_state() {
    refresh_link();
    pollfd notifications{.fd = interface_monitor.get_descriptor(), .events = POLLIN};
    if (poll(&notifications, 1, 0) <= 0) return;
    interface_monitor.discard_notifications();
    const std::vector<IpPrefix> addresses = list_local_addresses();
    update_policy([&](AddressPolicy::Inputs& inputs) { inputs.local_addresses = addresses; });
  }

  void monitor_link(const std::stop_token& stop_token) {
    std::condition_variable_any stopped;
    try {
      while (!stop_token.stop_requested()) {
        refresh_state();
        std::unique_lock lock(mutex);
        stopped.wait_for(lock, stop_token, link_refresh_interval, [] { return false; });
      }
    } catch (const std::runtime_error&) {
      link_error = std::current_exception();
      has_link_error = true;
    }
  }

  CorePrograms programs;
  DestinationTable destinations;
  QdiscMonitor qdiscs;
  std::unique_ptr<CoreLink> link;
  std::filesystem::path bird_socket_path;
  // Bit N is CorePort::has_lost_uplink(N).
  std::atomic<uint32_t> lost_uplink_mask = 0;
  InterfaceMonitor interface_monitor;
  std::vector<std::unique_ptr<Port>> ports;
  // Guards the next two members. Each port keeps a copy of the pointer until the version changes.
  std::mutex mutex;
  AddressPolicy::Inputs policy_inputs;
  std::shared_ptr<const AddressPolicy> policy;
  std::atomic<uint64_t> policy_version = 0;
  // A tunnel, and not the link's IPv6 address, is the next hop of a Geneve gateway's IPv6 routes.
  std::vector<Ipv6Link> ipv6_links;
  std::atomic<TimePoint> route_loss_start_time = distant_past;
  std::atomic<TimePoint> route_loss_end_time = distant_past;
  std::exception_ptr link_error;
  std::atomic<bool> has_link_error = false;
  std::jthread monitor;
};

class CorePortSet::Port final : public CoreInterface {
 public:
  Port(State& state, size_t thread_index, uint32_t ring_size)
      : state_(state),
        thread_index_(thread_index),
        merger_(state.programs, thread_index, ring_size),
        probe_ring_(state.programs.get_probe_ring_descriptor(thread_index), CorePrograms::probe_ring_size),
        epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll descriptor")),
        carrier_(state.link->get_interface_indexes()) {
    watch_rings(EPOLL_CTL_ADD);
    set_thread_share(0, share_burst_duration);
    unfiltered_write_counts_.resize(state.link->get_router_count());
  }

  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override {
    const AddressPolicy& policy = get_policy();
    output_.clear();
    for (CorePacket& packet : packets) {
      const std::optional<IpAddress> destination = read_ip_destination(packet.packet);
      const bool is_private =
          destination && packet.bundle_id != BundleId{} &&
          (policy.is_private(*destination) || policy.is_reserved(read_ip_source(packet.packet).value_or(IpAddress{})));
      packet.result = is_private ? WriteResult::private_destination : WriteResult::failed;
      if (destination && !is_private) output_.push_back(&packet);
    }
    // A write that may be dropped silently would count as delivered. The probes fail too, so the shards move.
    if (output_.empty() || state_.has_link_error || state_.link->may_drop_silently()) return;
    if (read_monotonic_clock() < options.deadline) {
      state_.qdiscs.record_write(thread_index_, [&] {
        state_.link->write_packets(thread_index_, output_, options);
        return std::ranges::count(output_, WriteResult::failed, &CorePacket::result);
      });
    }
    if (std::ranges::count(output_, WriteResult::written, &CorePacket::result) > 0) {
      int& count = unfiltered_write_counts_[options.path_index % unfiltered_write_counts_.size()];
      const uint64_t previous_count = std::exchange(filtered_count_, read_filtered_count());
      count = filtered_count_ == previous_count ? std::min(count + 1, max_unfiltered_write_count) : 0;
    }
    if (read_monotonic_clock() < options.deadline) return;
    for (auto packet = output_.rbegin(); packet != output_.rend() && (*packet)->result == WriteResult::failed; ++packet)
      (*packet)->result = WriteResult::expired;
  }

  void cancel_waiting_writes() override {
    ++std::atomic_ref(state_.programs.get_thread(thread_index_).write_generation);
  }
  [[nodiscard]] uint64_t get_silent_drop_count() const override {
    core_thread& thread = state_.programs.get_thread(state_.link->get_deadline_index(thread_index_));
    return state_.qdiscs.get_failed_check_count() +
           (state_.link->reports_filter_drops() ? 0 : std::atomic_ref(thread.expired_count).load());
  }
  uint64_t request_drop_check() override { return state_.qdiscs.request_drop_check(); }
  [[nodiscard]] bool is_drop_check_finished(uint64_t check_number) const override {
    return state_.qdiscs.is_drop_check_finished(check_number);
  }
  [[nodiscard]] std::optional<uint64_t> find_probe_token() const override {
    return state_.programs.get_probe_token(thread_index_);
  }
  [[nodiscard]] uint32_t get_router_count() const override { return state_.link->get_router_count(); }
  [[nodiscard]] bool has_lost_default_route() const override { return state_.link->has_lost_default_route(); }
  [[nodiscard]] bool has_lost_uplink(uint32_t router_index) const override {
    return (state_.lost_uplink_mask >> router_index & 1) != 0;
  }
  [[nodiscard]] bool lacks_default_route(uint32_t router_index) const override {
    return state_.link->lacks_default_route(router_index);
  }
  [[nodiscard]] std::string get_router_name(uint32_t router_index) const override {
    return state_.link->get_router_name(router_index);
  }
  [[nodiscard]] std::optional<IpAddress> find_link_address(uint32_t router_index, bool is_ipv4) const override {
    const std::optional<IpAddress> address = state_.link->find_local_address(router_index);
    if (!is_ipv4 && router_index < state_.ipv6_links.size()) return state_.ipv6_links[router_index].local_address;
    return address && address->is_ipv4() == is_ipv4 ? address : std::nullopt;
  }
  [[nodiscard]] std::optional<RouteLoss> find_route_loss() const override {
    const TimePoint end_time = state_.route_loss_end_time;
    return end_time != distant_past ? std::optional(RouteLoss{state_.route_loss_start_time, end_time}) : std::nullopt;
  }
  TimePoint read_carrier_loss_time() override { return carrier_.read_last_loss_time(read_monotonic_clock()); }
  void add_destination(const IpPrefix& prefix, BundleId bundle_id) override {
    state_.destinations.add_destination(thread_index_, prefix, bundle_id);
  }
  void remove_destination(const IpPrefix& prefix, BundleId bundle_id) override {
    state_.destinations.remove_destination(thread_index_, prefix, bundle_id);
  }
  void set_packet_rate_limit(BundleId bundle_id, uint32_t packet_rate) override {
    state_.destinations.set_packet_rate_limit(thread_index_, bundle_id, packet_rate);
  }

  void set_owner_share(BundleId bundle_id, uint32_t packet_rate) override {
    state_.destinations.set_owner_share(thread_index_, bundle_id, packet_rate);
  }
  void set_thread_share(uint32_t packet_rate, Duration burst_duration) override {
    core_thread& thread = state_.programs.get_thread(thread_index_);
    std::atomic_ref(thread.share_burst_ns).store(std::chrono::nanoseconds(burst_duration).count());
    std::atomic_ref(thread.share_interval_ns).store(get_share_interval_ns(packet_rate));
  }

  [[nodiscard]] int get_descriptor() const override { return epoll_.get(); }

  bool read_packets(size_t max_count, const BatchHandler& handle_batch) override {
    size_t count = 0;
    std::span<const ByteView> next_ranges;
    const auto flush_input = [&] {
      if (!input_.empty()) handle_batch(input_, std::exchange(next_ranges, {}));
      count += input_.size();
      input_.clear();
      arrival_times_ns_.clear();
      buffer_used_size_ = 0;
    };
    const bool is_bypassed = is_filter_bypassed();
    bool has_probes = true;
    while (has_probes && count < max_count) {
      has_probes = probe_ring_.read_batch<ring_record>([&](const ring_record& record, ByteView bytes) {
        is_bypassed ? count_discarded_probe() : append_input(record, bytes, flush_input);
      });
      flush_input();
    }
    if (has_probes) {
      probe_ring_.release_batch();
      return true;
    }

    merger_.start_reading();
    merger_.read_batch(batch_);
    for (const ByteView range : batch_.prefetch_ranges) prefetch_memory(range.data(), range.size());
    bool is_last_batch = false;
    while (!batch_.entries.empty() && !is_last_batch) {
      is_last_batch = count + batch_.entries.size() >= max_count;
      if (!is_last_batch) {
        merger_.read_batch(next_batch_);
        next_ranges = next_batch_.prefetch_ranges;
      }
      for (const auto& [record, data] : batch_.entries) append_input(record, {data, record.size}, flush_input);
      flush_input();
      std::swap(batch_, next_batch_);
    }
    // A thread that is about to poll again needs no wake-up for a probe either.
    const bool is_kept_readable = merger_.finish_reading();
    is_kept_readable ? probe_ring_.release_batch_and_keep_polling() : probe_ring_.release_batch();
    // A modification makes epoll find the records that have raised no wake-up.
    if (std::exchange(is_kept_readable_, is_kept_readable) != is_kept_readable) watch_rings(EPOLL_CTL_MOD);
    return is_last_batch && merger_.get_backlog_size() > 0;
  }

  [[nodiscard]] std::optional<TimePoint> find_arrival_time(size_t packet_index) const override {
    return state_.programs.decode_kernel_time(arrival_times_ns_[packet_index]);
  }

  [[nodiscard]] size_t get_backlog_size() const override { return merger_.get_backlog_size(); }

  void take_drops(const std::function<void(const CoreDrops&)>& handle_drops) override {
    if (state_.has_link_error) std::rethrow_exception(state_.link_error);
    // The notifications have no timestamps, so they must be read periodically.
    read_carrier_loss_time();
    // Logging whenever the total has doubled keeps a flood out of the log.
    const uint64_t rejected_count = std::atomic_ref(state_.programs.get_thread(thread_index_).rejected_count).load();
    if (rejected_count > 2 * logged_rejected_count_) {
      logged_rejected_count_ = rejected_count;
      spdlog::warn(
          "the core port has dropped {} Geneve datagrams that are not from remote_address, or not IP packets "
          "in VNI 0 without a critical option",
          rejected_count);
    }
    state_.destinations.take_drops(thread_index_, handle_drops);
  }

 private:
  void watch_rings(int operation) const {
    for (const int descriptor : {state_.programs.get_ring_descriptor(thread_index_),
                                 state_.programs.get_probe_ring_descriptor(thread_index_)}) {
      epoll_event event{.events = EPOLLIN};
      check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "cannot watch a BPF ring buffer");
    }
  }

  const AddressPolicy& get_policy() {
    if (const uint64_t version = state_.policy_version; version != policy_version_) {
      const std::scoped_lock lock(state_.mutex);
      policy_ = state_.policy;
      policy_version_ = version;
    }
    return *policy_;
  }

  [[nodiscard]] uint64_t read_filtered_count() const {
    core_thread& thread = state_.programs.get_thread(state_.link->get_deadline_index(thread_index_));
    return std::atomic_ref(thread.filtered_count).load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool is_filter_bypassed() const {
    return std::ranges::count(unfiltered_write_counts_, max_unfiltered_write_count) > 0 &&
           read_filtered_count() == filtered_count_;
  }

  // Without probes the thread stops writing, and its shards move to a gateway whose filter works.
  void count_discarded_probe() {
    if (!std::has_single_bit(++discarded_probe_count_)) return;
    spdlog::error(
        "the core path counts as down, because a tc filter with a priority below 47 or a tcx program bypasses the "
        "deadline filter: discarded_probes={}",
        discarded_probe_count_);
  }

  template <typename Flusher>
  void append_input(const ring_record& record, ByteView bytes, const Flusher& flush_input) {
    const OffloadedPacket packet(bytes, record.segment_size, record.ecn);
    const auto append_packet = [&](ByteView packet_bytes) {
      input_.push_back(packet_bytes);
      arrival_times_ns_.push_back(record.arrival_time_ns);
    };
    if (const ByteView unchanged = packet.get_unchanged_packet(); !unchanged.empty()) return append_packet(unchanged);
    if (packet.get_packet_count() == 0) {
      const uint64_t max_count = (bytes.size() + record.segment_size - 1) / record.segment_size;
      state_.destinations.add_drops(thread_index_,
                                    {.bundle_id = BundleId{record.bundle_id}, .overflow_count = max_count});
    }
    for (size_t index = 0; index < packet.get_packet_count(); ++index) {
      const size_t size = packet.get_packet_size(index);
      if (buffer_used_size_ + size > buffer_.size()) flush_input();
      const MutableByteView output = MutableByteView(buffer_).subspan(buffer_used_size_, size);
      buffer_used_size_ += size;
      packet.write_packet(index, output);
      append_packet(output);
    }
  }

  State& state_;
  size_t thread_index_;
  PacketMerger merger_;
  PacketMerger::Batch batch_;
  PacketMerger::Batch next_batch_;
  RingReader probe_ring_;
  // The latest result of PacketMerger::finish_reading().
  bool is_kept_readable_ = false;
  FileDescriptor epoll_;
  CarrierMonitor carrier_;
  std::vector<ByteView> input_;
  std::vector<uint64_t> arrival_times_ns_;
  // The packets of input_ that differ from their records, which are read-only. It holds the largest record.
  Bytes buffer_ = Bytes(UINT16_MAX);
  size_t buffer_used_size_ = 0;
  std::vector<CorePacket*> output_;
  std::shared_ptr<const AddressPolicy> policy_;
  uint64_t policy_version_ = 0;
  // core_thread::filtered_count after the latest successful write.
  uint64_t filtered_count_ = 0;
  // For each router: the consecutive successful writes that did not raise it.
  std::vector<int> unfiltered_write_counts_;
  uint64_t discarded_probe_count_ = 0;
  uint64_t logged_rejected_count_ = 0;
};

CorePortSet::CorePortSet(const CorePortConfig& config, size_t thread_count, FileDescriptor inherited)
    : state_(std::make_unique<State>(config, thread_count, std::move(inherited))) {
  state_->update_policy([&](AddressPolicy::Inputs& inputs) {
    inputs = {.private_prefixes = config.private_prefixes, .local_addresses = list_local_addresses()};
  });
  if (std::holds_alternative<IpLinkConfig>(config.link)) state_->ipv6_links = config.ipv6_links;
  add_group_addresses(state_->link->list_addresses());
  for (const std::string& host : config.private_hosts) add_group_addresses(resolve_private_host(host));
  for (size_t index = 0; index < thread_count; ++index) {
    state_->ports.push_back(std::make_unique<Port>(*state_, index, config.ring_size));
  }
  state_->refresh_link();
}

void CorePortSet::start_receiving() {
  state_->link->start_receiving();
  state_->monitor =
      std::jthread([&state = *state_](const std::stop_token& stop_token) { state.monitor_link(stop_token); });
}

CorePortSet::~CorePortSet() = default;

CoreInterface& CorePortSet::get_port(size_t thread_index) { return *state_->ports.at(thread_index); }

int CorePortSet::get_slot_descriptor() const { return state_->programs.get_slot_descriptor(); }

std::optional<int> CorePortSet::find_receive_descriptor() const { return state_->link->find_receive_descriptor(); }

void CorePortSet::add_pool(const IpPrefix& prefix) { state_->destinations.add_pool(prefix); }

void CorePortSet::remove_pool(const IpPrefix& prefix) { state_->destinations.remove_pool(prefix); }

void CorePortSet::add_group_addresses(std::span<const IpAddress> addresses) {
  state_->update_policy(
      [&](AddressPolicy::Inputs& inputs) { inputs.group_addresses.insert(addresses.begin(), addresses.end()); });
}

void CorePortSet::add_published_address(const IpAddress& address) {
  state_->update_policy([&](AddressPolicy::Inputs& inputs) { inputs.published_addresses.insert(address); });
}

// A thread may not have read a loss that has ended only just before.
void CorePortSet::record_route_loss(const RouteLoss& loss) {
  if (state_->route_loss_end_time.load() < loss.start_time - timing::stall_timeout)
    state_->route_loss_start_time = loss.start_time;
  state_->route_loss_end_time = loss.end_time;
}

std::string CorePortSet::get_silent_drop_cause() const { return state_->link->get_silent_drop_cause(); }

std::shared_ptr<const AddressPolicy> CorePortSet::get_address_policy() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->policy;
}

}  // namespace stackbond
