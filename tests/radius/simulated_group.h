#pragma once

#include <list>

#include "radius/leader.h"
#include "tests/radius/model_server.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {

// A RadiusGroup with Leaders, model servers and gateways in virtual time. Each datagram, commit, watch update and task
// takes a random time of up to max_delay.
class SimulatedGroup : public RadiusGroup {
 public:
  static constexpr Duration max_delay = 60ms;
  static constexpr uint16_t authorization_port = 1812;
  static constexpr uint16_t accounting_port = 1813;

  struct Server {
    // By port, whether it drops each request.
    std::map<uint16_t, bool> is_silent;
    // It queues its requests until this time.
    TimePoint pause_end_time;
  };

  explicit SimulatedGroup(uint64_t seed = 1, size_t server_count = 1);
  SimulatedGroup(const SimulatedGroup&) = delete;
  SimulatedGroup& operator=(const SimulatedGroup&) = delete;
  ~SimulatedGroup();

  // Returns a value below `bound`.
  uint64_t draw_number(uint64_t bound) { return random.generate_uint64() % bound; }
  Duration draw_duration(Duration bound) { return Duration(draw_number(bound.count())); }
  void schedule_event(Duration delay, std::function<void()> event) { events_.emplace(now + delay, std::move(event)); }
  void run_events(Duration duration);

  // Ends the lease of the leader. Its pending commits may still arrive. Unless `is_crash`, it runs until it is fenced.
  void depose_leader(bool is_crash);
  // Replaces any leader.
  void start_leader();
  // Returns what the latest leader reports, by subject.
  [[nodiscard]] std::map<std::string, std::string> list_problems() const;

  ModelDatabase database;
  std::vector<Server> servers;
  // The gateways' down_bytes, and the values of their checkpoint.
  std::map<BundleId, uint64_t> byte_counts;
  std::map<BundleId, uint64_t> saved_byte_counts;
  // Those with which accounting has begun.
  std::map<BundleId, uint64_t> initial_byte_counts;
  bool is_gateway_silent = false;
  int loss_percent = 0;
  // It is called for each transmission of a leader.
  std::function<void(const Packet&)> observe_request = [](const Packet&) {};
  // It is called with each response, and the time at which its request was sent.
  std::function<void(const Packet& request, TimePoint send_time, const Packet& response)> observe_response =
      [](const Packet&, TimePoint, const Packet&) {};
  // The servers ignore a request for which it returns true.
  std::function<bool(const Packet&)> ignores_request = [](const Packet&) { return false; };

 private:
  class Process;
  using ResponseHandler = std::function<void(const std::string& datagram)>;

  void transmit_request(const SocketAddress& address, const std::string& datagram,
                        const ResponseHandler& handle_response);
  UsageMap read_totals(const BundleRecords& records, const std::set<BundleId>& periodic_ids);

  std::multimap<TimePoint, std::function<void()>> events_;
  std::list<Process> processes_;
};

}  // namespace stackbond::radius
