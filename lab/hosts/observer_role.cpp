#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/wall_clock.h"
#include "lab/checker/check_context.h"
#include "lab/checker/history_file.h"
#include "lab/checker/observations.h"
#include "lab/deployment/configuration.h"
#include "lab/deployment/lab_provisioning.h"
#include "lab/deployment/shard_watcher.h"
#include "lab/hosts/ownership_watcher.h"
#include "lab/hosts/roles.h"
#include "lab/hosts/run_leader.h"
#include "lab/workload/workload.h"
#include "monitoring/management_client.h"
#include "wire/readiness.h"

namespace stackbond::lab {
namespace {

constexpr Duration poll_interval = 1s;
constexpr Duration poll_timeout = 200ms;
constexpr Duration progress_interval = 5s;
constexpr Duration final_query_timeout = 5s;
constexpr Duration final_ledger_timeout = 20s;
// Lets the site hosts read the packets that a gateway had counted when it answered.
constexpr Duration stop_delay = 100ms;
constexpr size_t max_query_thread_count = 16;
constexpr size_t max_named_host_count = 30;

// The answer of a server or a gateway, or the cause of its absence.
struct Answer {
  Duration time{};
  std::optional<management::Response> response;
  std::string error;
};

uint64_t get_counter(const management::ServerStatus& status, const std::string& name) {
  const auto counter = status.counters().find(name);
  return counter == status.counters().end() ? 0 : counter->second;
}

class HostObserver {
 public:
  explicit HostObserver(const HostRun& run) : run_(run), leader_(run), statuses_(run.deployment.servers.count) {
    for (size_t index = 0; index < run.plan.sites.size(); ++index) bundle_ids_.push_back(get_bundle_id(index));
  }

  HostRecord observe_run() {
    const TimePoint deadline = read_monotonic_clock() + run_.options.startup_timeout;
    provision_sites();
    const ShardWatcher shards(run_.deployment, nullptr);
    OwnershipWatcher ownership(run_.deployment);
    wait_for_hosts(deadline);
    start_run();
    poll_servers();
    read_gateways();
    std::this_thread::sleep_for(stop_delay);
    leader_.publish_phase(RunPhase::counters_read);
    read_servers();
    read_ledger();
    for (const auto& [time, shard_id, record] : shards.get_changes()) {
      record_shard_record(shard_id, record, time - start_time_, convert_to_unix_time(start_time_), events_);
    }
    leader_.publish_phase(RunPhase::finished);
    content_["ownership"] = ownership.take_changes(start_time_);
    content_["events"] = events_.encode_events();
    return {.id = run_.options.id, .run_id = leader_.get_run_id(), .content = std::move(content_)};
  }

 private:
  void provision_sites() {
    spdlog::info("provisioning {} sites", run_.plan.sites.size());
    std::vector<Key> public_keys;
    for (const SitePlan& site : run_.plan.sites) public_keys.push_back(derive_site_keys(site).public_key);
    access_ledger(run_, run_.options.startup_timeout, [&](LedgerClient& client) {
      if (!client.list_bundles().empty()) {
        throw std::runtime_error("the ledger already has subscribers; give its members an empty --state-directory");
      }
      add_lab_pools(client, run_.deployment);
      add_lab_sites(client, public_keys);
    });
  }

  [[nodiscard]] std::vector<Answer> query_hosts(HostRole role, std::span<const BundleId> bundle_ids,
                                                Duration timeout) const {
    std::vector<Answer> answers(run_.get_addresses(role).size());
    std::atomic<size_t> next_index = 0;
    const auto query_remaining_hosts = [&] {
      for (size_t index = next_index++; index < answers.size(); index = next_index++) {
        const FabricHost host = role == HostRole::server ? get_server_host(index) : get_gateway_host(index);
        answers[index].time = read_monotonic_clock() - start_time_;
        try {
          answers[index].response =
              query_management(get_management_address(run_.deployment, host), run_.group_key, bundle_ids, timeout);
        } catch (const std::runtime_error& error) {
          answers[index].error = error.what();
        }
      }
    };
    std::vector<std::jthread> threads(std::min(answers.size(), max_query_thread_count));
    for (std::jthread& thread : threads) thread = std::jthread(query_remaining_hosts);
    threads.clear();
    return answers;
  }

  [[nodiscard]] std::vector<std::string> list_unready_hosts() const {
    std::vector<std::string> names;
    for (const HostId& id : leader_.list_unready_hosts()) names.push_back(id.get_name());
    for (const HostRole role : {HostRole::gateway, HostRole::server}) {
      if (!names.empty()) break;
      const std::vector<Answer> answers = query_hosts(role, {}, poll_interval);
      for (size_t index = 0; index < answers.size(); ++index) {
        const auto& response = answers[index].response;
        if (response && (is_fully_connected(response->server()) || response->gateway().is_ready())) continue;
        names.push_back(fmt::format("the daemon of {}", HostId{role, index}.get_name()));
      }
    }
    return names;
  }

  void wait_for_hosts(TimePoint deadline) const {
    TimePoint next_log_time = read_monotonic_clock() + progress_interval;
    for (auto names = list_unready_hosts(); !names.empty(); names = list_unready_hosts()) {
      const std::string text =
          fmt::format("{} processes are not ready, such as {}", names.size(),
                      fmt::join(std::span(names).first(std::min(names.size(), max_named_host_count)), ", "));
      const TimePoint now = read_monotonic_clock();
      if (now >= deadline) throw std::runtime_error(text);
      if (now >= next_log_time) {
        spdlog::info("{}", text);
        next_log_time = now + progress_interval;
      }
      std::this_thread::sleep_for(poll_timeout);
    }
  }

  // This is the only reading of a wall clock in a run.
  void start_run() {
    start_time_ = leader_.start_run();
    const auto wall_time = convert_to_unix_time(start_time_);
    const double unix_seconds = std::chrono::duration<double>(wall_time).count();
    content_ = {{"plan", encode_plan_header(run_.scenario_text, run_.options.overrides).dump()},
                {"start_unix_s", unix_seconds},
                {"mtu", run_.deployment.servers.fabric_mtu}};
    for (const HostRole role : all_host_roles) content_["host_counts"].push_back(run_.get_addresses(role).size());
    std::this_thread::sleep_until(start_time_);
    fmt::print("{:.3f}\n", unix_seconds);
    std::fflush(stdout);
  }

  void poll_servers() {
    const Duration end = get_run_end(run_.plan.scenario);
    for (Duration time = poll_interval; time < end; time += poll_interval) {
      if (read_monotonic_clock() > start_time_ + time + poll_interval) continue;
      std::this_thread::sleep_until(start_time_ + time);
      size_t ready_count = 0;
      const std::vector<Answer> answers = query_hosts(HostRole::server, {}, poll_timeout);
      for (size_t index = 0; index < answers.size(); ++index) {
        if (record_server_answer(index, answers[index]) && statuses_[index].back().is_ready()) ++ready_count;
      }
      if (time % progress_interval != 0s) continue;
      const RunLeader::SiteProgress progress = leader_.take_site_progress();
      spdlog::info("{:>4.0f} of {:.0f} s: {} of {} sites connected, {} of {} servers ready, generator lag {:.1f} ms",
                   to_seconds(time), to_seconds(end), progress.connected_count, run_.plan.sites.size(), ready_count,
                   answers.size(), to_milliseconds(progress.lag));
    }
    std::this_thread::sleep_until(start_time_ + end);
  }

  // Returns false if the server did not answer.
  bool record_server_answer(size_t index, const Answer& answer) {
    if (!answer.response) return false;
    record_server_response(static_cast<ServerId>(index + 1), *answer.response, answer.time, events_);
    const management::ServerStatus& status = answer.response->server();
    std::vector<management::ServerStatus>& statuses = statuses_[index];
    // Only a restart lowers a counter.
    const std::string counter_name = "heartbeat_messages_sent";
    if (statuses.empty() || get_counter(status, counter_name) < get_counter(statuses.back(), counter_name)) {
      statuses.emplace_back();
    } else if (answer.time > run_.plan.scenario.warmup) {
      heartbeat_count_ += get_counter(status, counter_name) - get_counter(statuses.back(), counter_name);
      heartbeat_duration_ += answer.time - answer_times_[index];
    }
    answer_times_[index] = answer.time;
    statuses.back() = status;
    return true;
  }

  void read_gateways() {
    for (Answer& answer : query_hosts(HostRole::gateway, bundle_ids_, final_query_timeout)) {
      Json& entry = content_["gateways"].emplace_back(Json{{"error", answer.error}});
      if (!answer.response) continue;
      entry["time_us"] = answer.time.count();
      entry["response"] = encode_binary(answer.response->SerializeAsString());
    }
  }

  void read_servers() {
    const std::vector<Answer> answers = query_hosts(HostRole::server, bundle_ids_, final_query_timeout);
    for (size_t index = 0; index < answers.size(); ++index) {
      record_server_answer(index, answers[index]);
      Json statuses = Json::array();
      for (const auto& status : statuses_[index]) statuses.push_back(encode_binary(status.SerializeAsString()));
      content_["servers"].push_back({{"error", answers[index].error}, {"statuses", std::move(statuses)}});
    }
    if (heartbeat_duration_ == 0s) return;
    content_["heartbeat_rate"] = static_cast<double>(heartbeat_count_) / to_seconds(heartbeat_duration_);
  }

  void read_ledger() {
    try {
      access_ledger(run_, final_ledger_timeout, [&](LedgerClient& client) {
        for (const auto& [bundle_id, record] : client.list_bundles()) record_bundle_record(bundle_id, record, events_);
      });
    } catch (const std::runtime_error& error) {
      content_["ledger_error"] = error.what();
    }
  }

  const HostRun& run_;
  RunLeader leader_;
  std::vector<BundleId> bundle_ids_;
  TimePoint start_time_;
  // For each server, the latest status of each of its processes.
  std::vector<std::vector<management::ServerStatus>> statuses_;
  std::map<size_t, Duration> answer_times_;
  // Summed over the servers.
  uint64_t heartbeat_count_ = 0;
  Duration heartbeat_duration_{};
  EventBuffer events_;
  Json content_;
};

}  // namespace

HostRecord run_observer(const HostRun& run) { return HostObserver(run).observe_run(); }

}  // namespace stackbond::lab
