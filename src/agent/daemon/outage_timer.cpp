#include "agent/daemon/outage_timer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "net/files.h"

namespace stackbond {
namespace {

// An owner repeats its policy every second. One that has sent none for this long has none.
constexpr Duration policy_timeout = 15s;
// A longer gap between an owner's datagrams is an outage, which says nothing about the policy.
constexpr Duration max_contact_gap = 1s;

}  // namespace

OutageRecord parse_outage_record(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  // Earlier releases wrote no is_suspended.
  const auto is_suspended = root.find("is_suspended");
  return {{root.get("fallback_delay_s").to_integer<uint32_t>()},
          root.get("is_refused").to_bool(),
          root.get("ipv6_address").to_ip_address().get_word(0),
          is_suspended && is_suspended->to_bool()};
}

OutageRecord load_outage_record(const std::filesystem::path& path, BundleId bundle_id) {
  try {
    if (!exists(path)) return {};
    const ConfigFile file(path);
    // Earlier releases wrote no subscriber_id.
    const auto subscriber_id = file.get_root().find("subscriber_id");
    if (subscriber_id && BundleId{subscriber_id->to_integer<uint32_t>()} != bundle_id) return {};
    return parse_outage_record(file);
  } catch (const std::runtime_error& error) {
    spdlog::error("the site does not fall back until it has joined: {}", error.what());
    return {};
  }
}

uint64_t load_lan_prefix(const std::filesystem::path& path) {
  try {
    return parse_outage_record(ConfigFile(path)).ipv6_prefix;
  } catch (const std::runtime_error&) {
    return 0;
  }
}

void save_outage_record(const std::filesystem::path& path, BundleId bundle_id, const OutageRecord& record) {
  try {
    write_file_atomically(
        path,
        fmt::format("# Written by stackbond-agent.\nsubscriber_id = {}\n"
                    "fallback_delay_s = {}\nis_refused = {}\nis_suspended = {}\nipv6_address = '{}'\n",
                    to_underlying(bundle_id), record.policy.fallback_delay_s, record.is_refused, record.is_suspended,
                    SubscriberAddresses{.ipv6_prefix = record.ipv6_prefix}.get_ipv6_address().to_string()));
  } catch (const std::system_error&) {
    unlink(path.c_str());
    throw;
  }
}

void OutageTimer::handle_contact(const OwnerContact& contact) {
  if (contact.last_receive_time <= last_answer_time_) return;
  const Duration gap = contact.last_receive_time - std::exchange(last_answer_time_, contact.last_receive_time);
  time_without_policy_ = contact.outage_policy ? 0s : time_without_policy_ + std::min(gap, max_contact_gap);
  record_.is_refused = record_.is_suspended = false;
  if (contact.outage_policy || time_without_policy_ >= policy_timeout)
    record_.policy = contact.outage_policy.value_or(OutagePolicy());
}

void OutageTimer::handle_refusal(RefusalReason reason, TimePoint now) {
  // These reasons show that a suspension has ended. A server of 15c68c6 gives no_gateway before it checks the key.
  if (record_.is_suspended && (reason == RefusalReason::no_gateway || reason == RefusalReason::server_full))
    record_.is_refused = record_.is_suspended = false;
  if (reason != RefusalReason::suspended_subscriber && reason != RefusalReason::removed_subscriber &&
      reason != RefusalReason::unknown_subscriber) {
    return;
  }
  record_.is_refused = true;
  record_.is_suspended = reason == RefusalReason::suspended_subscriber;
  last_answer_time_ = now;
}

TimePoint OutageTimer::get_fallback_time() const {
  if (record_.is_refused || record_.policy.fallback_delay_s == 0) return no_deadline;
  return last_answer_time_ + std::chrono::seconds(record_.policy.fallback_delay_s);
}

}  // namespace stackbond
