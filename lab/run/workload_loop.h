#pragma once

#include <atomic>
#include <map>
#include <stop_token>

#include "lab/checker/histogram.h"
#include "lab/run/bulk_tcp_site.h"
#include "lab/workload/workload.h"

namespace stackbond::lab {

// Runs a Workload and its bulk TCP connections against the clock, on one thread. A derived class connects it to the
// servers and the gateways.
class WorkloadLoop : public WorkloadNetwork {
 public:
  // Call this on the thread that will call run_workload().
  void prepare_thread() const;
  void run_workload(TimePoint start_time, const std::stop_token& stop_token);

  // These two are thread-safe.
  [[nodiscard]] size_t get_connected_count() const { return connected_count_.load(std::memory_order_relaxed); }
  // Returns the highest lag since the previous call.
  Duration take_recent_lag() { return recent_lag_.exchange({}, std::memory_order_relaxed); }

  // Call these two after run_workload() has returned.
  // Returns how far the thread was behind its schedule, weighted by microseconds.
  [[nodiscard]] const Histogram& get_lag() const { return lag_; }
  [[nodiscard]] double get_cpu_seconds() const { return cpu_seconds_; }

 protected:
  // `batch_interval` is the shortest time between two iterations. run_workload() sets `options.start_time`.
  WorkloadLoop(const RunPlan& plan, WorkloadOptions options, Duration batch_interval, EventSink& sink);

  // Call it before run_workload() for each site of this shard. It does nothing for a site without bulk TCP.
  void add_tcp_site(size_t site_index, const std::function<IpAddress()>& get_site_address);
  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  // Valid during run_workload().
  [[nodiscard]] Workload& get_workload() { return *workload_; }

 private:
  // Waits for input until `deadline`, and passes it to the workload.
  virtual void read_input(TimePoint deadline) { loop_.run_once(deadline); }
  virtual void flush_output() = 0;

  void set_tcp_site_online(size_t site_index, bool is_online) final;
  void deliver_tcp_packet(size_t site_index, Direction direction, ByteView packet) final;
  void record_lag(Duration lag, Duration weight);

  const RunPlan& plan_;
  WorkloadOptions options_;
  Duration batch_interval_;
  EventSink& sink_;
  EventLoop loop_;
  std::map<size_t, BulkTcpSite> tcp_sites_;
  SystemRandom random_;
  std::unique_ptr<Workload> workload_;
  Histogram lag_;
  double cpu_seconds_ = 0;
  std::atomic<size_t> connected_count_ = 0;
  std::atomic<Duration> recent_lag_{};
};

}  // namespace stackbond::lab
