#include "radius/daemon/service.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "net/group_key_watcher.h"
#include "net/service_notifier.h"
#include "provisioning/clock_query.h"
#include "provisioning/radius_records.h"
#include "radius/daemon/datagram_socket.h"
#include "radius/daemon/leader_loop.h"

namespace stackbond::radius {
namespace {

constexpr Duration restart_delay = 1s;
// Each thread notices a request to stop within this time.
constexpr Duration stop_check_interval = 100ms;

using ThreadTask = std::function<void(Connection&, const std::stop_token&)>;

// All state of a task derives from the ledger, so after any failure it starts over with a new connection.
std::jthread start_thread(Instance& instance, const char* name, ThreadTask task) {
  return std::jthread([&instance, name, task = std::move(task)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      try {
        Connection connection(instance.config);
        task(connection, stop_token);
      } catch (const std::exception& error) {
        instance.status.set_problem(name, fmt::format("RADIUS {} has failed: {}", name, error.what()));
        std::this_thread::sleep_for(restart_delay);
      }
    }
  });
}

void store_status(const Instance& instance, LedgerClient& ledger, bool is_leader) {
  InstanceStatus status = instance.status.to_record();
  status.set_time(to_stored_time(instance.clock.get_agreed_time(read_monotonic_clock())));
  status.set_is_leader(is_leader);
  const KeyValue entry = ledger.read_keys({std::string(instance_prefix) + instance.config.name}).front();
  ledger.commit_transactions({make_replacement(entry, status.SerializeAsString())});
}

void correct_clock(Instance& instance, Connection& connection) {
  const WallTime local_time = read_wall_clock();
  const TimePoint now = read_monotonic_clock();
  instance.clock.apply_measurement(query_group_clock(connection.ledger, instance.query_options), local_time, now);
}

// It has its own thread, because a server that does not answer must not delay the renewal of the lease.
void run_clock_correction(Instance& instance, Connection& connection, const std::stop_token& stop_token) {
  for (TimePoint query_time = distant_past; !stop_token.stop_requested();
       std::this_thread::sleep_for(stop_check_interval)) {
    if (read_monotonic_clock() - query_time < status_interval) continue;
    query_time = read_monotonic_clock();
    correct_clock(instance, connection);
    instance.status.set_problem("clock", "");
  }
}

void stop_leader_thread(Instance& instance, std::jthread& thread) {
  if (!thread.joinable()) return;
  thread = {};
  instance.status.clear_problems();
}

void run_election(Instance& instance, Connection& connection, const std::stop_token& stop_token) {
  if (!instance.clock.has_measurement()) correct_clock(instance, connection);
  LeaderLease lease(connection.ledger, instance.config.name);
  std::jthread leader_thread;
  const absl::Cleanup stop_leader = [&] { stop_leader_thread(instance, leader_thread); };
  for (TimePoint status_time = distant_past; !stop_token.stop_requested();
       std::this_thread::sleep_for(stop_check_interval)) {
    const TimePoint now = read_monotonic_clock();
    const bool is_leader = lease.poll(now);
    instance.status.set_problem("election", "");
    if (is_leader != leader_thread.joinable()) {
      spdlog::info("this instance is now {}", is_leader ? "the leader" : "a standby");
      stop_leader_thread(instance, leader_thread);
      if (is_leader)
        leader_thread =
            start_thread(instance, "leader", std::bind_front(run_leader, std::ref(instance), std::cref(lease)));
      status_time = distant_past;
    }
    if (now - status_time < status_interval) continue;
    store_status(instance, connection.ledger, is_leader);
    status_time = now;
  }
  stop_leader_thread(instance, leader_thread);
  lease.release_lease();
  store_status(instance, connection.ledger, false);
}

void run_coa_server(Instance& instance, const DatagramSocket& socket, Connection& connection,
                    const std::stop_token& stop_token) {
  CoaServer server(instance.config.options, connection.ledger, instance.status);
  while (!stop_token.stop_requested()) {
    // This notices a restored ledger before a request does.
    connection.store.run_callbacks();
    instance.status.set_problem("CoA", "");
    wait_until_readable(socket.get_descriptor(), stop_check_interval);
    const std::optional<ReceivedDatagram> request = socket.receive_datagram();
    if (const auto response = request ? server.handle_datagram(*request, read_monotonic_clock()) : std::nullopt)
      socket.send_datagram(request->source, *response);
  }
}

}  // namespace

void run_service(const Config& config, int termination_descriptor) {
  Instance instance{config};
  const GroupKeyWatcher key_watcher(config.group_key_path, config.group_key);
  std::optional<DatagramSocket> coa_socket;
  std::jthread coa_thread;
  if (config.coa_address) {
    coa_socket.emplace(*config.coa_address);
    coa_thread =
        start_thread(instance, "CoA", std::bind_front(run_coa_server, std::ref(instance), std::cref(*coa_socket)));
  }
  const std::jthread clock_thread =
      start_thread(instance, "clock", std::bind_front(run_clock_correction, std::ref(instance)));
  const std::jthread election_thread =
      start_thread(instance, "election", std::bind_front(run_election, std::ref(instance)));
  notify_service_manager("READY=1");
  while (!wait_until_readable(termination_descriptor, 3600s)) {
  }
}

}  // namespace stackbond::radius
