#include "gateway/shard/witness_links.h"

#include "gateway/shard/outgoing_stream.h"
#include "gateway/shard/shard_lease.h"

namespace stackbond {
namespace {

constexpr size_t count_keeper_count = 3;
constexpr int max_unanswered_count = standby::response_timeout / witness::heartbeat_interval;
// Bounds how long TCP's retransmission backoff can hide that a server has returned.
constexpr Duration witness_link_timeout = 2 * timing::progress_timeout;
// After a commit, the thread asks at this interval while the servers read it.
constexpr Duration acquisition_heartbeat_interval = witness::heartbeat_interval / 10;

}  // namespace

WitnessLinks::WitnessLinks(ShardContext& context)
    : context_(context), sender_(Incarnation{context.random.generate_uint64() | 1}) {}

WitnessLinks::~WitnessLinks() = default;

void WitnessLinks::set_held_shard(const witness::HeldShard& shard, TimePoint accounted_time) {
  if (shard.tenure == Incarnation{}) {
    held_shards_.erase(shard.shard_id);
  } else if (std::exchange(held_shards_[shard.shard_id], {shard, accounted_time}).first.tenure != shard.tenure) {
    next_heartbeat_time_ = acquisition_time_ = context_.now;
  }
}

TimePoint WitnessLinks::poll() {
  if (context_.now < next_heartbeat_time_) return next_heartbeat_time_;
  const std::map<ServerId, SocketAddress>& addresses = context_.directory.get_witness_addresses();
  std::erase_if(links_, [&](const auto& entry) { return !addresses.contains(entry.first); });
  for (const auto& [server_id, address] : addresses) maintain_connection(links_[server_id], address);
  update_responsive_ids();
  select_count_keepers();
  for (auto& [server_id, link] : links_) {
    if (!is_established(link) || link.unanswered_count >= max_unanswered_count) continue;
    ++link.unanswered_count;
    link.stream->send_message(make_heartbeat(link));
  }
  const bool is_acquiring = context_.now < acquisition_time_ + timing::silence_timeout;
  return next_heartbeat_time_ =
             context_.now + (is_acquiring ? acquisition_heartbeat_interval : witness::heartbeat_interval);
}

WitnessLinks::Vote WitnessLinks::get_vote(ServerId server_id, ShardId shard_id, Incarnation tenure) const {
  const auto link = links_.find(server_id);
  if (link == links_.end()) return {};
  const auto vote = link->second.votes.find(shard_id);
  return vote != link->second.votes.end() && vote->second.tenure == tenure ? vote->second : Vote();
}

bool WitnessLinks::is_superseded(ShardId shard_id, Incarnation tenure) const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    const auto granted = link.granted_tenures.find(shard_id);
    const auto vote = link.votes.find(shard_id);
    return granted != link.granted_tenures.end() && granted->second == tenure && vote != link.votes.end() &&
           vote->second.tenure != tenure;
  });
}

bool WitnessLinks::lacks_primary_key() const {
  return std::ranges::count_if(links_, [](const auto& entry) { return entry.second.is_answer_unreadable; }) >
         std::ssize(responsive_ids_);
}

void WitnessLinks::update_responsive_ids() {
  ++vote_version_;
  responsive_ids_.clear();
  has_silence_report_ = false;
  for (auto& [server_id, link] : links_) {
    if (is_responsive(link)) responsive_ids_.push_back(server_id);
    for (auto& [shard_id, vote] : link.votes) {
      if (!is_responsive(link)) vote.silence_report_time = no_deadline;
      if (vote.silence_report_time != no_deadline) has_silence_report_ = true;
    }
  }
}

void WitnessLinks::maintain_connection(Link& link, const SocketAddress& address) {
  if (link.stream && !link.stream->is_closed() &&
      context_.health.measure_silence(link.stream->get_receive_time()) < witness_link_timeout) {
    return;
  }
  if (link.stream && link.stream->has_invalid_data()) link.is_answer_unreadable = true;
  link.answered_time = distant_past;
  link.unanswered_count = 1;
  link.stream = std::make_unique<OutgoingStream>(
      context_, address, StreamPurpose::witness, make_heartbeat(link), [this, &link](ByteView message) {
        return witness::Records::parse_message(message, [&]<typename Record>(const Record& record) {
          if constexpr (std::is_same_v<Record, witness::Answer>) handle_answer(link, record);
          if constexpr (std::is_same_v<Record, witness::Counts>) handle_counts_(record);
        });
      });
}

// A silent count keeper is replaced only by a responsive server.
void WitnessLinks::select_count_keepers() {
  std::vector<Link*> links;
  for (auto& [server_id, link] : links_) links.push_back(&link);
  if (links.empty()) return;
  std::rotate(links.begin(), links.begin() + static_cast<ptrdiff_t>(to_underlying(sender_) / 2 % links.size()),
              links.end());
  std::ranges::stable_sort(links, std::greater(),
                           [this](const Link* link) { return std::pair(is_responsive(*link), link->is_count_keeper); });
  for (size_t index = 0; index < links.size(); ++index) {
    const bool is_keeper = index < count_keeper_count;
    if (std::exchange(links[index]->is_count_keeper, is_keeper) != is_keeper) ++keeper_version_;
  }
}

Bytes WitnessLinks::make_heartbeat(const Link& link) const {
  const bool can_have_lease = context_.store.has_quorum() || context_.directory.get_gateway_count() == 1 ||
                              responsive_ids_.size() >= get_witness_quorum(links_.size());
  witness::Heartbeat heartbeat{.send_time = static_cast<uint64_t>(context_.now.time_since_epoch().count()),
                               .sender = sender_,
                               .is_unusable = !context_.can_serve() || !can_have_lease,
                               .thread_index = context_.options.thread_index,
                               .thread_count = context_.options.thread_count};
  heartbeat.send_unix_ms = {static_cast<uint64_t>(context_.options.convert_to_unix_ms(context_.now))};
  // The server may still read the heartbeat. A grant that this thread cannot read would only prevent a takeover.
  if (link.is_answer_unreadable) return witness::Records::encode_message(heartbeat);
  for (const auto& [shard_id, entry] : held_shards_) {
    const auto& [shard, accounted_time] = entry;
    heartbeat.shards.emplace_back(shard).accounted_unix_ms =
        accounted_time == distant_past ? 0 : context_.options.convert_to_unix_ms(accounted_time);
  }
  return witness::Records::encode_message(heartbeat);
}

void WitnessLinks::handle_answer(Link& link, const witness::Answer& answer) {
  if (link.answered_time == distant_past && link.is_count_keeper) ++keeper_version_;
  link.answered_time = std::min(TimePoint(Duration(answer.send_time)), context_.now);
  --link.unanswered_count;
  link.is_answer_unreadable = false;
  ++vote_version_;
  std::map<ShardId, Vote> previous_votes = std::exchange(link.votes, {});
  for (const witness::Vote& vote : answer.votes) {
    const bool is_silent = Duration(vote.grant_age) >= timing::silence_timeout;
    const Vote& previous = previous_votes[vote.shard_id];
    const TimePoint report_time =
        std::min(previous.tenure == vote.tenure ? previous.silence_report_time : no_deadline, context_.now);
    link.votes[vote.shard_id] = {vote.tenure, link.answered_time - Duration(vote.grant_age),
                                 context_.now - Duration(vote.earlier_grant_age), is_silent ? report_time : no_deadline,
                                 vote.accounted_unix_ms};
    const auto held = held_shards_.find(vote.shard_id);
    if (held != held_shards_.end() && held->second.first.tenure == vote.tenure)
      link.granted_tenures[vote.shard_id] = vote.tenure;
  }
  if (answer.needs_tenure_notice) send_tenure_notices(link);
}

// A witness without the ledger would otherwise go on voting for the previous holder.
void WitnessLinks::send_tenure_notices(const Link& link) const {
  for (const auto& [shard_id, vote] : link.votes) {
    if (!held_shards_.contains(shard_id)) continue;
    const KeyValue& entry = context_.directory.get_shards().at(shard_id).record;
    ledger::ShardRecord record;
    if (!record.ParseFromString(entry.value) || Incarnation{record.tenure()} == vote.tenure) continue;
    link.stream->send_message(witness::Records::encode_message(
        witness::TenureNotice{shard_id, Incarnation{record.tenure()}, context_.store.get_cluster_id(),
                              static_cast<uint64_t>(entry.revision)}));
  }
}

void WitnessLinks::send_message(ByteView message) {
  for (auto& [server_id, link] : links_) {
    if (link.is_count_keeper && is_established(link)) link.stream->send_message(message);
  }
}

bool WitnessLinks::has_responsive_keeper() const {
  return std::ranges::any_of(
      links_, [this](const auto& entry) { return entry.second.is_count_keeper && is_responsive(entry.second); });
}

TimePoint WitnessLinks::get_keeper_answer_time() const {
  TimePoint time = distant_past;
  for (const auto& [server_id, link] : links_) {
    if (link.is_count_keeper) time = std::max(time, link.answered_time);
  }
  return time;
}

bool WitnessLinks::is_established(const Link& link) {
  return link.answered_time != distant_past && !link.stream->is_closed();
}

bool WitnessLinks::is_responsive(const Link& link) const {
  return is_established(link) && context_.now - link.answered_time <= timing::silence_timeout;
}

}  // namespace stackbond
