#include "gateway/daemon/qdisc_monitor.h"

#include <linux/pkt_sched.h>

#include <system_error>

#include "base/time.h"
#include "net/netlink.h"

namespace stackbond {
namespace {

// Leaves the RTNL lock to others most of the time.
constexpr Duration min_drop_check_interval = 2ms;

}  // namespace

void QdiscMonitor::set_devices(std::set<unsigned> interface_indexes) {
  const bool has_devices = !interface_indexes.empty();
  if (has_devices && !thread_.joinable()) {
    thread_ = std::jthread(
        [this, first = read_sample(interface_indexes)](const std::stop_token& token) { run_checks(token, first); });
  }
  const std::scoped_lock lock(mutex_);
  interface_indexes_ = std::move(interface_indexes);
  has_devices_ = has_devices;
}

uint64_t QdiscMonitor::request_drop_check() {
  if (!has_devices_) return 0;
  const std::scoped_lock lock(mutex_);
  has_request_.notify_one();
  return ++requested_number_;
}

uint32_t QdiscMonitor::sum_refused_counts() {
  uint32_t count = 0;
  for (Writer& writer : writers_) {
    const std::scoped_lock lock(writer.mutex);
    count += writer.refused_count;
  }
  return count;
}

std::optional<QdiscMonitor::Sample> QdiscMonitor::read_sample(const std::set<unsigned>& interface_indexes) try {
  Sample sample{.min_refused_count = sum_refused_counts()};
  for (const Qdisc& qdisc : list_qdiscs()) {
    if (qdisc.parent == TC_H_ROOT && interface_indexes.contains(qdisc.interface_index))
      sample.drop_count += qdisc.drop_count;
  }
  sample.max_refused_count = sum_refused_counts();
  return sample;
} catch (const std::system_error&) {
  // DeviceGuard makes the same request, and logs its error.
  return std::nullopt;
}

void QdiscMonitor::run_checks(const std::stop_token& stop_token, std::optional<Sample> previous) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!has_request_.wait(lock, stop_token, [this] { return requested_number_ > finished_number_; })) return;
    const uint64_t check_number = requested_number_;
    const std::set<unsigned> interface_indexes = interface_indexes_;
    lock.unlock();
    const std::optional<Sample> sample = read_sample(interface_indexes);
    const bool is_every_drop_reported =
        sample && previous &&
        (sample->drop_count == previous->drop_count ||
         sample->drop_count - previous->drop_count == sample->min_refused_count - previous->max_refused_count);
    if (!is_every_drop_reported) ++failed_check_count_;
    previous = sample;
    finished_number_ = check_number;
    std::this_thread::sleep_for(min_drop_check_interval);
  }
}

}  // namespace stackbond
