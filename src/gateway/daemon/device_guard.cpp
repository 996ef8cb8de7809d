#include "gateway/daemon/device_guard.h"

#include <linux/pkt_sched.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

namespace stackbond {
namespace {

using Kinds = std::initializer_list<std::string_view>;

constexpr Duration device_check_interval = 1s;

const Kinds queueless_qdisc_kinds{"noqueue", "noop", "clsact", "ingress"};
// These refuse a packet when it arrives, and return the error to the sender. `red` and `sfb` return none.
const Kinds tail_drop_qdisc_kinds{"pfifo_fast", "pfifo", "bfifo", "fq",  "mq",  "mqprio", "multiq",
                                  "prio",       "htb",   "hfsc",  "tbf", "drr", "ets",    "qfq"};
// Each sender enqueues its own packet into these, and so learns of its drop.
const Kinds lockless_qdisc_kinds{"pfifo_fast", "mq", "mqprio"};
// These drop at the head of a queue. `cake` does too, but it is also a shaper, which an operator may rely on.
const Kinds replaceable_qdisc_kinds{"fq_codel", "codel", "sfq", "hhf", "pfifo_head_drop"};
// These return the result of their lower device. A bridge, a team and a tunnel always return success.
const Kinds transparent_device_kinds{"vlan", "bond", "macvlan", "ipvlan"};

bool has_kind(Kinds kinds, std::string_view kind) { return std::ranges::count(kinds, kind) > 0; }

// Returns the device `interface_index`, followed by all devices below it.
std::vector<const NetworkDevice*> list_device_stack(const std::vector<NetworkDevice>& devices,
                                                    unsigned interface_index) {
  std::vector<const NetworkDevice*> stack;
  if (const auto top = std::ranges::find(devices, interface_index, &NetworkDevice::index); top != devices.end())
    stack.push_back(&*top);
  for (size_t position = 0; position < stack.size(); ++position) {
    const NetworkDevice& upper = *stack[position];
    for (const NetworkDevice& device : devices) {
      const bool is_lower = device.index == upper.lower_index || device.master_index == upper.index;
      if (is_lower && std::ranges::count(stack, &device) == 0) stack.push_back(&device);
    }
  }
  return stack;
}

bool has_queueing_qdisc(const NetworkDevice& device, const std::vector<Qdisc>& qdiscs) {
  return std::ranges::any_of(qdiscs, [&](const Qdisc& qdisc) {
    return qdisc.interface_index == device.index && !has_kind(queueless_qdisc_kinds, qdisc.kind);
  });
}

std::set<unsigned> list_monitored_indexes(const std::vector<const NetworkDevice*>& stack,
                                          const std::vector<Qdisc>& qdiscs) {
  std::set<unsigned> indexes;
  for (const NetworkDevice* device : stack) indexes.insert(device->index);
  const bool has_lock = std::ranges::any_of(qdiscs, [&](const Qdisc& qdisc) {
    return indexes.contains(qdisc.interface_index) && !has_kind(queueless_qdisc_kinds, qdisc.kind) &&
           !has_kind(lockless_qdisc_kinds, qdisc.kind);
  });
  return has_lock ? indexes : std::set<unsigned>();
}

}  // namespace

std::string find_silent_drop_cause(const std::vector<NetworkDevice>& devices, const std::vector<Qdisc>& qdiscs,
                                   unsigned interface_index) {
  for (const NetworkDevice* device : list_device_stack(devices, interface_index)) {
    for (const Qdisc& qdisc : qdiscs) {
      if (qdisc.interface_index == device->index && !has_kind(queueless_qdisc_kinds, qdisc.kind) &&
          !has_kind(tail_drop_qdisc_kinds, qdisc.kind))
        return fmt::format("sends through the qdisc {} of {}, which is not known to drop at the tail", qdisc.kind,
                           device->name);
    }
    for (const NetworkDevice* lower : list_device_stack(devices, device->index)) {
      // A card has a transmit ring, even without a qdisc.
      if (lower == device || !(lower->kind.empty() || has_queueing_qdisc(*lower, qdiscs))) continue;
      if (!has_kind(transparent_device_kinds, device->kind))
        return fmt::format("sends through the {} device {}, which hides the drops of {}", device->kind, device->name,
                           lower->name);
      if (has_queueing_qdisc(*device, qdiscs))
        return fmt::format("sends through a qdisc of {}, which hides the drops of {}", device->name, lower->name);
    }
  }
  return "";
}

const std::string& DeviceGuard::check_devices() {
  const TimePoint now = read_monotonic_clock();
  if (now < next_check_time_) return silent_drop_cause_;
  next_check_time_ = now + device_check_interval;
  try {
    const unsigned interface_index = if_nametoindex(device_name_.c_str());
    const std::vector<NetworkDevice> devices = list_network_devices();
    std::vector<Qdisc> qdiscs = list_qdiscs();
    const std::vector<const NetworkDevice*> stack = list_device_stack(devices, interface_index);
    for (const NetworkDevice* device : stack) correct_device(*device, qdiscs);
    monitored_indexes_ = list_monitored_indexes(stack, qdiscs);
    const std::string cause = find_silent_drop_cause(devices, qdiscs, interface_index);
    if (std::exchange(silent_drop_cause_, cause) != cause && !cause.empty())
      spdlog::error("the core path counts as down, because the gateway {}", cause);
  } catch (const std::system_error& error) {
    log_error(error);
  }
  return silent_drop_cause_;
}

// Lists `qdiscs` again after a change.
void DeviceGuard::correct_device(const NetworkDevice& device, std::vector<Qdisc>& qdiscs) {
  const auto is_replaceable = [&](const Qdisc& qdisc) {
    return qdisc.interface_index == device.index && has_kind(replaceable_qdisc_kinds, qdisc.kind);
  };
  try {
    if (const auto first = std::ranges::find_if(qdiscs, is_replaceable); first != qdiscs.end()) {
      const std::string kind = first->kind;
      // The queues of the kernel's default `mq` cannot be addressed, because it has no handle.
      if (TC_H_MAJ(first->parent) == 0) {
        netlink_.replace_qdisc({device.index, TC_H_ROOT, TC_H_MAKE(1U << 16, 0), "mq"});
        qdiscs = list_qdiscs();
      }
      for (const Qdisc& qdisc : qdiscs) {
        if (is_replaceable(qdisc)) netlink_.replace_qdisc({device.index, qdisc.parent, 0, "pfifo_fast"});
      }
      qdiscs = list_qdiscs();
      spdlog::warn("replaced a qdisc that drops accepted packets with pfifo_fast: device={} kind={}", device.name,
                   kind);
    }
    // LRO merges TCP segments irreversibly, so Linux too turns it off wherever it forwards.
    if (disable_lro(device.name)) spdlog::warn("turned off LRO: device={}", device.name);
  } catch (const std::system_error& error) {
    log_error(error);
  }
}

void DeviceGuard::log_error(const std::exception& error) {
  if (std::exchange(logged_error_, error.what()) != error.what())
    spdlog::error("{}: device={}", error.what(), device_name_);
}

}  // namespace stackbond
