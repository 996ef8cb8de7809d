#include "radius/service.h"

#include <thread>

#include "base/host_prefix.h"
#include "ctl/cli/ledger_mirror.h"
#include "net/group_key_watcher.h"
#include "net/service_notifier.h"
#include "provisioning/clock_query.h"
#include "provisioning/radius_records.h"
#include "radius/accountant.h"
#include "radius/authorizer.h"
#include "radius/coa_server.h"
#include "radius/corrected_clock.h"
#include "radius/leader_lease.h"

namespace stackbond::radius {
namespace {

// With max_batch_size, this limits each function to 1,000 subscribers per second, which leaves the ledger to the joins.
constexpr Duration batch_interval = 250ms;
constexpr Duration restart_delay = 1s;

// What the threads of the process share.
struct Environment {
  const Config& config;
  Codec codec{config.options.secret};
  Status status;
  CorrectedClock clock;
};

// One thread's connection to the ledger.
struct Connection : ctl::Context {
  explicit Connection(const Config& config)
      : ctl::Context({.group_key = config.group_key, .ledger = config.ledger}, LeaderLease::lease_time, 1s) {
    ledger.create_stamp = [actor = "RADIUS via " + config.name] { return ChangeStamp{read_wall_clock(), actor}; };
    std::ranges::transform(list_peer_addresses(config.options), std::back_inserter(ledger.group_prefixes),
                           make_host_prefix);
    if (config.coa_address) ledger.group_prefixes.push_back(make_host_prefix(config.coa_address->address));
  }
};

using Task = std::function<void(Connection&, const std::stop_token&)>;

// All state of a task derives from the ledger, so after any failure it starts over with a new connection.
std::jthread start_task(Environment& environment, const char* name, Task task) {
  return std::jthread([&environment, name, task = std::move(task)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      try {
        Connection connection(environment.config);
        task(connection, stop_token);
      } catch (const std::exception& error) {
        environment.status.set_problem(name, fmt::format("RADIUS {} has failed: {}", name, error.what()));
        std::this_thread::sleep_for(restart_delay);
      }
    }
  });
}

// Runs authorization and accounting while this instance holds the lease.
class Leader {
 public:
  Leader(Environment& environment, const LeaderLease& lease)
      : environment_(environment),
        options_(environment.config.options),
        lease_(lease),
        connection_(environment.config) {}
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;
  ~Leader() {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    environment_.status.clear_problems();
  }

  void follow_ledger() {
    mirror_.follow_ledger();
    if (!threads_.empty() || !mirror_.has_records()) return;
    if (!options_.authorization_servers.empty()) {
      threads_.push_back(start_task(environment_, "authorization", std::bind_front(&Leader::run_authorizer, this)));
      threads_.push_back(start_task(environment_, "CoA expiry", std::bind_front(&Leader::run_coa_expiry, this)));
    }
    if (!options_.accounting_servers.empty())
      threads_.push_back(start_task(environment_, "accounting", std::bind_front(&Leader::run_accountant, this)));
  }

 private:
  Client::Options make_client_options(const std::vector<SocketAddress>& servers, const std::stop_token& stop_token) {
    return {servers,
            [this, stop_token] { return !stop_token.stop_requested() && lease_.is_valid(read_monotonic_clock()); }};
  }

  void run_batches(auto& processor, const char* name, const std::stop_token& stop_token) {
    for (bool is_first_batch = true; !stop_token.stop_requested(); is_first_batch = false) {
      const TimePoint now = read_monotonic_clock();
      const BundleRecords due_records = mirror_.read_records([&](const BundleRecords& records) {
        if (is_first_batch && !options_.authorization_servers.empty()) {
          for (const auto& [id, record] : records) session_limits_.record_restart(id);
        }
        return processor.get_schedule().take_due_subscribers(records, now);
      });
      if (lease_.is_valid(now)) processor.process_subscribers(due_records, now);
      environment_.status.set_problem(name, "");
      std::this_thread::sleep_until(now + batch_interval);
    }
  }

  void run_authorizer(Connection& connection, const std::stop_token& stop_token) {
    Client::Options client_options = make_client_options(options_.authorization_servers, stop_token);
    client_options.may_copy_requests = true;
    Client client(std::move(client_options), environment_.codec, environment_.status);
    Authorizer authorizer(options_, connection.ledger, client, session_limits_, environment_.status);
    run_batches(authorizer, "authorization", stop_token);
  }

  // The end of a CoA waits for no RADIUS server.
  void run_coa_expiry(Connection& connection, const std::stop_token& stop_token) {
    BundleId previous_id{};
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(batch_interval)) {
      connection.store.run_callbacks();
      std::vector<BundleId> ids;
      mirror_.read_records([&](const BundleRecords& records) {
        for (auto entry = records.upper_bound(previous_id); entry != records.end() && ids.size() < max_batch_size;
             ++entry) {
          if (has_expired_coa(entry->second, entry->second.radius_state())) ids.push_back(entry->first);
        }
      });
      previous_id = ids.size() == max_batch_size ? ids.back() : BundleId{};
      environment_.status.set_problem("CoA expiry", end_expired_coas(connection.ledger, ids));
    }
  }

  void run_accountant(Connection& connection, const std::stop_token& stop_token) {
    connection.ledger.create_stamp = [this] {
      return ChangeStamp{environment_.clock.get_time(read_monotonic_clock())};
    };
    TimePoint last_error_time = distant_past;
    const auto query_usage = [&](const BundleRecords& records, const std::set<BundleId>& periodic_ids) {
      std::vector<std::string> errors;
      UsageMap totals = stackbond::query_usage(connection.ledger, connection, mirror_.get_layout().group, records,
                                               errors, periodic_ids)
                            .totals;
      if (!errors.empty()) {
        last_error_time = read_monotonic_clock();
        environment_.status.set_problem("usage", "RADIUS accounting is delayed: " + errors.front());
      } else if (read_monotonic_clock() - last_error_time > status_interval) {
        environment_.status.set_problem("usage", "");
      }
      return totals;
    };
    Client client(make_client_options(options_.accounting_servers, stop_token), environment_.codec,
                  environment_.status);
    Accountant accountant(options_, connection.ledger, client, query_usage, session_limits_);
    run_batches(accountant, "accounting", stop_token);
  }

  Environment& environment_;
  const GroupOptions& options_;
  const LeaderLease& lease_;
  Connection connection_;
  ctl::LedgerMirror mirror_{connection_};
  SessionLimits session_limits_;
  std::vector<std::jthread> threads_;
};

void store_status(const Environment& environment, LedgerClient& ledger, bool is_leader) {
  InstanceStatus status = environment.status.to_record();
  status.set_time(to_stored_time(environment.clock.get_agreed_time(read_monotonic_clock())));
  status.set_is_leader(is_leader);
  const KeyValue entry = ledger.read_keys({std::string(instance_prefix) + environment.config.name}).front();
  ledger.commit_transactions({make_replacement(entry, status.SerializeAsString())});
}

void correct_clock(Environment& environment, Connection& connection) {
  const WallTime local_time = read_wall_clock();
  const TimePoint now = read_monotonic_clock();
  environment.clock.apply_measurement(query_group_clock(connection.ledger, connection), local_time, now);
}

// It has its own thread, because a server that does not answer must not delay the renewal of the lease.
void run_clock_correction(Environment& environment, Connection& connection, const std::stop_token& stop_token) {
  for (TimePoint query_time = distant_past; !stop_token.stop_requested(); std::this_thread::sleep_for(100ms)) {
    if (read_monotonic_clock() - query_time < status_interval) continue;
    query_time = read_monotonic_clock();
    correct_clock(environment, connection);
    environment.status.set_problem("clock", "");
  }
}

void run_election(Environment& environment, Connection& connection, const std::stop_token& stop_token) {
  if (!environment.clock.has_measurement()) correct_clock(environment, connection);
  LeaderLease lease(connection.ledger, environment.config.name);
  std::optional<Leader> leader;
  for (TimePoint status_time = distant_past; !stop_token.stop_requested(); std::this_thread::sleep_for(100ms)) {
    const TimePoint now = read_monotonic_clock();
    const bool is_leader = lease.poll(now);
    environment.status.set_problem("election", "");
    if (is_leader != leader.has_value()) {
      spdlog::info("this instance is now {}", is_leader ? "the leader" : "a standby");
      leader.reset();
      if (is_leader) leader.emplace(environment, lease);
      status_time = distant_past;
    }
    if (leader) leader->follow_ledger();
    if (now - status_time < status_interval) continue;
    store_status(environment, connection.ledger, is_leader);
    status_time = now;
  }
  leader.reset();
  lease.release_lease();
  store_status(environment, connection.ledger, false);
}

void run_coa_server(Environment& environment, const BlockingSocket& socket, Connection& connection,
                    const std::stop_token& stop_token) {
  CoaServer server(environment.config.options, connection.ledger, environment.status);
  while (!stop_token.stop_requested()) {
    // This notices a restored ledger before a request does.
    connection.store.run_callbacks();
    environment.status.set_problem("CoA", "");
    const std::optional<BlockingSocket::Datagram> request = socket.receive_datagram(batch_interval);
    if (const auto response = request ? server.handle_datagram(*request, read_monotonic_clock()) : std::nullopt)
      socket.send_datagram(request->source, *response);
  }
}

}  // namespace

void run_service(const Config& config, int termination_descriptor) {
  Environment environment{config};
  const GroupKeyWatcher key_watcher(config.group_key_path, config.group_key);
  std::optional<BlockingSocket> coa_socket;
  std::jthread coa_thread;
  if (config.coa_address) {
    coa_socket.emplace(*config.coa_address);
    coa_thread =
        start_task(environment, "CoA", std::bind_front(run_coa_server, std::ref(environment), std::cref(*coa_socket)));
  }
  const std::jthread clock_thread =
      start_task(environment, "clock", std::bind_front(run_clock_correction, std::ref(environment)));
  const std::jthread election_thread =
      start_task(environment, "election", std::bind_front(run_election, std::ref(environment)));
  notify_service_manager("READY=1");
  while (!wait_until_readable(termination_descriptor, 3600s)) {
  }
}

}  // namespace stackbond::radius
