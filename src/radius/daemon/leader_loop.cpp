#include "radius/daemon/leader_loop.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "crypto/keys.h"
#include "net/event_loop.h"
#include "radius/daemon/datagram_socket.h"
#include "radius/leader.h"
#include "radius/usage_failures.h"

namespace stackbond::radius {
namespace {

class SocketTransport final : public PortTransport {
 public:
  SocketTransport(EventLoop& loop, const LeaderLease& lease) : loop_(loop), lease_(lease) {}

  void set_pool(ServerPool& pool) { pool_ = &pool; }

  void send_datagram(PortId port_id, const SocketAddress& server, std::string_view datagram) override {
    // A leader that was paused must not send figures that its successor has replaced.
    if (!lease_.is_valid(read_monotonic_clock())) return;
    try {
      if (!sockets_.contains(port_id)) {
        const DatagramSocket& socket = sockets_.emplace(port_id, DatagramSocket::connect_to_peer(server)).first->second;
        loop_.add_descriptor(socket.get_descriptor(), [this, port_id] { read_port(port_id); });
      }
      sockets_.at(port_id).send_datagram(server, datagram);
    } catch (const std::system_error& error) {
      loop_.defer_call([this, port_id, code = error.code()] {
        pool_->handle_port_error(port_id, code.message(), read_monotonic_clock());
      });
    }
  }

  void close_port(PortId port_id) override {
    if (const auto node = sockets_.extract(port_id)) loop_.remove_descriptor(node.mapped().get_descriptor());
  }

 private:
  void read_port(PortId port_id) {
    try {
      // A port has at most 256 requests.
      for (int index = 0; index <= UINT8_MAX && sockets_.contains(port_id); ++index) {
        const std::optional<ReceivedDatagram> datagram = sockets_.at(port_id).receive_datagram();
        if (!datagram) return;
        pool_->handle_datagram(port_id, datagram->bytes, read_monotonic_clock());
      }
    } catch (const std::system_error& error) {
      pool_->handle_port_error(port_id, error.code().message(), read_monotonic_clock());
    }
  }

  EventLoop& loop_;
  const LeaderLease& lease_;
  ServerPool* pool_ = nullptr;
  std::map<PortId, DatagramSocket> sockets_;
};

// Its destructor waits for the running task.
class ThreadRunner final : public TaskRunner {
 public:
  ThreadRunner(EventLoop& loop, const Config& config) : connection_(config) {
    loop.add_descriptor(notifier_.get_descriptor(), [this] {
      notifier_.reset();
      completion_.get()();
    });
  }

  void start_task(Task task) override {
    completion_ = std::async(std::launch::async, [this, task = std::move(task)] {
      const absl::Cleanup notification = [this] { notifier_.notify(); };
      return task(connection_.ledger);
    });
  }

 private:
  Connection connection_;
  Notifier notifier_;
  std::future<Completion> completion_;
};

// Asks the gateways, and reports those that do not answer.
class UsageReader {
 public:
  explicit UsageReader(Instance& instance) : instance_(instance) {}

  UsageMap read_totals(LedgerClient& ledger, const BundleRecords& records, const std::set<BundleId>& periodic_ids) {
    constexpr Duration max_group_age = 1s;
    const TimePoint now = read_monotonic_clock();
    if (group_time_ < now - max_group_age) {
      group_ = GroupRecords(ledger);
      group_time_ = now;
    }
    std::vector<std::string> errors;
    UsageMap totals = query_usage(ledger, instance_.query_options, group_, records, errors, periodic_ids).totals;
    // The records may name a shard's previous holder.
    if (!errors.empty()) group_time_ = distant_past;
    failures_.record_query(records, totals, errors);
    instance_.status.set_problem("usage", failures_.describe_problem());
    return totals;
  }

 private:
  Instance& instance_;
  GroupRecords group_;
  TimePoint group_time_ = distant_past;
  UsageFailures failures_;
};

}  // namespace

void run_leader(Instance& instance, const LeaderLease& lease, Connection& connection,
                const std::stop_token& stop_token) {
  // A former leader must not fence its successor.
  if (!lease.is_valid(read_monotonic_clock())) return std::this_thread::sleep_for(LeaderLease::lease_time / 50);
  const GroupOptions& options = instance.config.options;
  StoredState state = take_over_state(connection.ledger, options);
  // Those of the previous Leader.
  instance.status.clear_problems();
  EventLoop loop;
  const Notifier stop_notifier;
  const std::stop_callback stop_callback(stop_token, [&] { stop_notifier.notify(); });
  loop.add_descriptor(stop_notifier.get_descriptor(), [] {});
  loop.add_descriptor(connection.store.get_event_descriptor(), [&] { connection.store.run_callbacks(); });
  SocketTransport authorization_transport(loop, lease);
  SocketTransport accounting_transport(loop, lease);
  UsageReader usage_reader(instance);
  ThreadRunner answer_runner(loop, instance.config);
  ThreadRunner usage_runner(loop, instance.config);
  SystemRandom random;
  Leader leader(options, std::move(state),
                {connection.store, authorization_transport, accounting_transport, answer_runner, usage_runner,
                 std::bind_front(&UsageReader::read_totals, &usage_reader), random, instance.status});
  authorization_transport.set_pool(leader.get_authorization_pool());
  accounting_transport.set_pool(leader.get_accounting_pool());
  while (!stop_token.stop_requested()) {
    const TimePoint now = read_monotonic_clock();
    loop.run_once(leader.poll({now, instance.clock.get_time(now)}));
  }
}

}  // namespace stackbond::radius
