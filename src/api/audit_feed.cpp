#include "api/audit_feed.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "api/http_service.h"
#include "ledger/keys.h"
#include "operations/provisioning_commands.h"

namespace stackbond::ctl {
namespace {

// A request then fails, and the watch continues to load.
constexpr Duration feed_wait_timeout = 10s;

struct EventId {
  uint64_t cluster_id = 0;
  std::pair<Revision, std::string> position;

  [[nodiscard]] std::string to_string() const {
    return fmt::format("{}.{}.{}", cluster_id, position.first, absl::WebSafeBase64Escape(position.second));
  }
};

EventId parse_event_id(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  EventId id;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &id.cluster_id) ||
      !absl::SimpleAtoi(parts[1], &id.position.first) || !absl::WebSafeBase64Unescape(parts[2], &id.position.second)) {
    throw ApiError(400, "after: expected an event_id, got " + quote_input(text));
  }
  return id;
}

}  // namespace

void AuditFeed::follow_ledger() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && context_) context_->store.run_callbacks();
}

void AuditFeed::start_watch() {
  std::unique_ptr<Context> context = create_context_();
  restore_revision_ = context->ledger.read_keys({std::string(lineage_key)}).front().revision;
  context_ = std::move(context);
  context_->store.start_watch(std::string(audit_prefix), std::bind_front(&AuditFeed::apply_update, this));
}

int64_t AuditFeed::get_order(const KeyValue& entry) const {
  if (entry.revision > restore_revision_) return entry.revision;
  provisioning::AuditRecord record;
  return INT64_MIN + (record.ParseFromString(entry.value) ? std::max<int64_t>(record.time(), 0) : 0);
}

void AuditFeed::apply_update(const WatchUpdate& update) {
  if (update.is_snapshot) positions_.clear();
  is_loaded_ = true;
  for (const KeyValue& entry : update.entries) {
    std::string key = entry.key.substr(audit_prefix.size());
    if (entry.revision != 0) {
      pruned_keys_.erase(key);
      positions_.emplace(get_order(entry), std::move(key));
    } else {
      pruned_keys_.insert(std::move(key));
    }
  }
  // A prune arrives in many updates, and each search reads all positions.
  constexpr size_t max_positions_per_pruned_key = 16;
  if (pruned_keys_.size() * max_positions_per_pruned_key >= positions_.size()) erase_pruned_positions();
}

void AuditFeed::erase_pruned_positions() {
  if (pruned_keys_.empty()) return;
  absl::erase_if(positions_, [this](const auto& position) { return pruned_keys_.contains(position.second); });
  pruned_keys_.clear();
}

Json AuditFeed::list_events(const std::string& previous_id, size_t max_count) {
  const std::optional<EventId> previous =
      previous_id.empty() ? std::nullopt : std::optional(parse_event_id(previous_id));
  const std::unique_lock lock(mutex_, feed_wait_timeout);
  if (lock && !context_) start_watch();
  if (lock) context_->store.run_callbacks();
  if (!lock || !context_->store.run_until([this] { return is_loaded_; }, feed_wait_timeout))
    throw ApiError(503, "the audit log is still being read from the ledger");
  const uint64_t cluster_id = context_->store.get_cluster_id();
  if (previous && previous->cluster_id != cluster_id)
    throw ApiError(410, "the ledger has been restored since this event_id; start again without `after`");
  erase_pruned_positions();
  std::vector<std::string> keys;
  for (auto position = previous ? positions_.upper_bound(previous->position) : positions_.begin();
       position != positions_.end() && keys.size() < max_count; ++position)
    keys.push_back(std::string(audit_prefix) + position->second);
  Json events = Json::array();
  for (const KeyValue& entry : context_->ledger.read_keys(keys)) {
    if (entry.revision == 0) continue;
    const EventId id{cluster_id, {get_order(entry), entry.key.substr(audit_prefix.size())}};
    events.emplace_back(Json{{"event_id", id.to_string()}})
        .update(describe_audit_record(parse_ledger_record<provisioning::AuditRecord>(entry)));
  }
  return {{"events", std::move(events)}};
}

}  // namespace stackbond::ctl
