#include "tests/radius/simulated_group.h"

#include "provisioning/radius_records.h"

namespace stackbond::radius {

// One instance while it is the leader, with all of its I/O.
class SimulatedGroup::Process final : Store, TaskRunner {
 public:
  explicit Process(SimulatedGroup& group) : group_(group) {
    leader_.emplace(group.options, take_over_state(group.ledger, group.options),
                    Leader::Environment{*this, authorization_transport_, accounting_transport_, *this, *this,
                                        [&group](LedgerClient&, const auto& records, const auto& periodic_ids) {
                                          return group.read_totals(records, periodic_ids);
                                        },
                                        group.random, status_});
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() override { leader_.reset(); }

  void depose_leader(bool is_crash) {
    has_lease_ = false;
    if (is_crash) leader_.reset();
  }

  [[nodiscard]] InstanceStatus get_status() const { return status_.to_record(); }

 private:
  struct Transport final : PortTransport {
    Transport(Process& owner, ServerPool& (Leader::*pool_getter)()) : process(owner), get_pool(pool_getter) {}

    void send_datagram(PortId port_id, const SocketAddress& server, std::string_view datagram) override {
      if (!process.has_lease_) return;
      process.group_.transmit_request(server, std::string(datagram), [this, port_id](const std::string& response) {
        process.handle_input(
            [&] { (*process.leader_.*get_pool)().handle_datagram(port_id, response, process.group_.now); });
      });
    }
    void close_port(PortId /*port_id*/) override {}

    Process& process;
    ServerPool& (Leader::*get_pool)();
  };

  void handle_input(const std::function<void()>& input) {
    if (!leader_) return;
    try {
      input();
      const TimePoint deadline = leader_->poll({group_.now, group_.ledger.create_stamp().time});
      if (deadline >= poll_time_ && poll_time_ > group_.now) return;
      poll_time_ = deadline;
      if (deadline == no_deadline) return;
      group_.schedule_event(std::max(deadline - group_.now, Duration{}), [this, deadline] {
        if (deadline == poll_time_) handle_input([] {});
      });
    } catch (const std::runtime_error&) {
      // Only a fence may end a leader.
      if (has_lease_) throw;
      leader_.reset();
    }
  }

  void delay_input(std::function<void()> input) {
    group_.schedule_event(group_.draw_duration(max_delay), [this, input = std::move(input)] { handle_input(input); });
  }

  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override {
    group_.schedule_event(group_.draw_duration(max_delay), [=, this] {
      if (!leader_ && group_.draw_number(2) == 0) return;
      // The first response is lost.
      if (group_.draw_number(10) == 0) group_.store.apply_transaction(transaction);
      delay_input(std::bind_front(handle_result, group_.store.apply_transaction(transaction)));
    });
  }

  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override {
    return group_.store.start_watch(std::move(prefix), [=, this](WatchUpdate update) {
      watch_updates_.push_back(std::move(update));
      delay_input([=, this] {
        handle_update(std::move(watch_updates_.front()));
        watch_updates_.pop_front();
      });
    });
  }

  void cancel_watch(WatchId watch_id) override { group_.store.cancel_watch(watch_id); }
  [[nodiscard]] bool has_quorum() const override { return true; }

  void start_task(Task task) override {
    delay_input([this, task = std::move(task)] { delay_input(task(group_.ledger)); });
  }

  SimulatedGroup& group_;
  Status status_;
  Transport authorization_transport_{*this, &Leader::get_authorization_pool};
  Transport accounting_transport_{*this, &Leader::get_accounting_pool};
  std::deque<WatchUpdate> watch_updates_;
  std::optional<Leader> leader_;
  bool has_lease_ = true;
  TimePoint poll_time_ = no_deadline;
};

SimulatedGroup::SimulatedGroup(uint64_t seed, size_t server_count) : servers(server_count) {
  random = SeededRandom(seed);
  options.authorization_servers.clear();
  for (uint32_t index = 0; index < server_count; ++index) {
    options.authorization_servers.push_back({IpAddress::from_ipv4(index), authorization_port});
    options.accounting_servers.push_back({IpAddress::from_ipv4(index), accounting_port});
  }
}

SimulatedGroup::~SimulatedGroup() = default;

void SimulatedGroup::run_events(Duration duration) {
  const TimePoint end_time = now + duration;
  for (store.run_callbacks(); !events_.empty() && events_.begin()->first <= end_time; store.run_callbacks()) {
    const auto event = events_.extract(events_.begin());
    now = event.key();
    event.mapped()();
  }
  now = end_time;
}

void SimulatedGroup::depose_leader(bool is_crash) {
  if (!processes_.empty()) processes_.back().depose_leader(is_crash);
}

void SimulatedGroup::start_leader() {
  depose_leader(/*is_crash=*/false);
  processes_.emplace_back(*this);
}

std::map<std::string, std::string> SimulatedGroup::list_problems() const {
  const InstanceStatus record = processes_.back().get_status();
  return {record.problems().begin(), record.problems().end()};
}

void SimulatedGroup::transmit_request(const SocketAddress& address, const std::string& datagram,
                                      const ResponseHandler& handle_response) {
  const Packet request = codec.decode_request(datagram);
  observe_request(request);
  Server& server = servers.at(address.address.to_ipv4());
  const auto is_lost = [this] { return std::cmp_less(draw_number(100), loss_percent); };
  if (server.is_silent[address.port] || is_lost() || ignores_request(request)) return;
  const Duration pause = std::max(server.pause_end_time - now, Duration{});
  schedule_event(pause + draw_duration(max_delay), [=, this, send_time = now] {
    Packet response{Code::accounting_response};
    if (request.code == Code::access_request) {
      response = database.answer_access_request(request.find_value("User-Name").value());
    } else if (database.is_failed) {
      return;
    } else {
      database.store_record(AccountingRecord(request));
    }
    observe_response(request, send_time, response);
    const Duration reject_delay = response.code == Code::access_reject ? 1s : 0s;
    if (is_lost()) return;
    schedule_event(reject_delay + draw_duration(max_delay),
                   std::bind_front(handle_response, codec.encode_response(response, datagram)));
  });
}

UsageMap SimulatedGroup::read_totals(const BundleRecords& records, const std::set<BundleId>& periodic_ids) {
  UsageMap totals;
  if (is_gateway_silent) return totals;
  if (store.read_key(std::string(accounting_origin_key)).revision == 0) initial_byte_counts = byte_counts;
  for (const auto& [id, record] : records) {
    const uint64_t checkpoint_byte_count = std::exchange(saved_byte_counts[id], byte_counts[id]);
    totals[id].set_down_bytes(periodic_ids.contains(id) && draw_number(2) == 0 ? checkpoint_byte_count
                                                                               : byte_counts[id]);
  }
  return totals;
}

}  // namespace stackbond::radius
