#pragma once

#include <functional>
#include <future>

#include "lab/checker/report.h"
#include "lab/run/shard.h"

namespace stackbond::lab {

// The sites and the core of a run, sharded over threads.
class Generator {
 public:
  // Provisions the sites and opens every socket. `add_sink` returns the sink of one more thread.
  Generator(const RunPlan& plan, Deployment& deployment, const RunSizing& sizing,
            const std::function<EventSink&()>& add_sink);
  Generator(const Generator&) = delete;
  Generator& operator=(const Generator&) = delete;
  ~Generator() { stop_source_.request_stop(); }

  // Starts the threads, and returns time 0 of the run, which leaves them the time to build their sites.
  TimePoint start();
  // Ends the threads. Throws what one of them has thrown.
  void stop();

  [[nodiscard]] size_t get_connected_count() const;
  // Returns the time of the gateways' receive interrupts on the generator's threads. It is 0 with Geneve.
  [[nodiscard]] double get_interrupt_seconds() const;
  // Returns the highest lag of any thread since the previous call.
  Duration take_recent_lag();

  // Call it after stop(). Adds the key "generator", and the reasons for which the generator has made the run invalid.
  // `received_counts` has the number of packets that each gateway read from the core, where that is known.
  void add_to_report(std::span<const std::optional<uint64_t>> received_counts, Report& report) const;

 private:
  ShardEnvironment environment_;
  std::deque<Shard> shards_;
  std::stop_source stop_source_;
  // Destruction waits for the threads.
  std::vector<std::future<void>> threads_;
};

}  // namespace stackbond::lab
