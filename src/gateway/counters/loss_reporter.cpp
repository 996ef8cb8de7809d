#include "gateway/counters/loss_reporter.h"

namespace stackbond {
namespace {

constexpr Duration report_interval = standby::lease_duration;
// Each end of another gateway's process can add a source.
constexpr size_t max_source_count = 64;
// A source enlarges every checkpoint for this long after its latest counts.
constexpr Duration checkpoint_retention_time = std::chrono::minutes(5);
// A witness can fail before it has returned a replaced holder's totals.
constexpr Duration final_totals_retention_time = 30s;

// That of a forwarding source whose packets are all in the accounts.
constexpr uint64_t retired_version = 1;

// Tenures and senders are odd.
Incarnation get_forwarding_source(Incarnation tenure) { return Incarnation{to_underlying(tenure) ^ 1}; }
bool is_forwarding_source(Incarnation source) { return to_underlying(source) % 2 == 0; }

// What a successor has received is valid only for the accounts of its `first_tenure`.
Incarnation make_settlement_id(Incarnation forwarding_source, Incarnation first_tenure) {
  return Incarnation{to_underlying(forwarding_source) ^ (to_underlying(first_tenure) << 1)};
}

// Earlier releases ignore this key as that of an unknown bundle. They would add its count to the received packets.
BundleId make_sent_key(BundleId bundle_id) { return make_total_key(bundle_id, witness::TotalKind::read); }

// A source's version rises to a multiple of this for a report, which is its number, and again for the answer.
constexpr uint64_t report_version_step = uint64_t{1} << 32;

uint64_t get_next_report_version(uint64_t version) { return (version / report_version_step + 1) * report_version_step; }

// Returns the lowest version whose `unreported` counts exclude the packets of the report with `number`.
uint64_t get_answered_version(uint64_t number) {
  if (number == 0) return 0;
  // Earlier releases number their reports like any other change.
  return number % report_version_step == 0 ? get_next_report_version(number) : number + 1;
}

}  // namespace

void LossReporter::count_pending_packets(BundleId bundle_id, uint64_t count) {
  pending_counts_[bundle_id] += count;
  ++version_;
}

void LossReporter::remove_pending_packets(BundleId bundle_id, uint64_t count) {
  if (const auto entry = pending_counts_.find(bundle_id); entry != pending_counts_.end()) {
    entry->second -= std::min(entry->second, count);
  }
  ++version_;
}

void LossReporter::count_dropped_packets(BundleId bundle_id, uint64_t count) {
  context_.counters[GatewayCounter::misrouted_packets] += count;
  remove_pending_packets(bundle_id, count);
  dropped_counts_[bundle_id] += count;
}

void LossReporter::start_forwarding(Incarnation tenure) {
  // The holder has not answered the report of an earlier handover.
  is_forwarding_ = false;
  standby::LossReport report{shard_id_, forwarding_source_};
  for (const auto& [bundle_id, count] : std::exchange(forwarded_counts_, {}))
    report.dropped_counts.push_back({bundle_id, count});
  if (!report.dropped_counts.empty()) apply_report(report, tenure);
  forwarding_source_ = get_forwarding_source(tenure);
  // An aborted handover of `tenure` has used that source.
  while (sources_.contains(get_settlement_id(forwarding_source_)))
    forwarding_source_ = Incarnation{to_underlying(forwarding_source_) + 2};
  is_forwarding_ = true;
  received_counts_.clear();
  awaited_counts_.clear();
  replicator_.start_forwarding();
}

void LossReporter::count_sent_packet(BundleId bundle_id) {
  remove_pending_packets(bundle_id, 1);
  ++forwarded_counts_[make_sent_key(bundle_id)];
  replicator_.raise_forwarded_total(bundle_id);
}

void LossReporter::count_received_packet(BundleId bundle_id) {
  ++received_counts_[bundle_id];
  replicator_.raise_forwarded_total(bundle_id);
  ++version_;
}

void LossReporter::finish_forwarding(bool are_counts_confirmed) {
  if (!std::exchange(is_forwarding_, false)) return;
  replicator_.collect_forwarded_totals();
  if (are_counts_confirmed) return forwarded_counts_.clear();
  replicator_.append_forwarded_totals(final_totals_);
  final_totals_expiry_time_ = context_.now + final_totals_retention_time;
}

void LossReporter::settle_received_counts(bool has_all_packets) {
  if (!is_forwarding_) return;
  finish_forwarding(/*are_counts_confirmed=*/true);
  Source& source = get_source(get_settlement_id(forwarding_source_));
  if (has_all_packets) {
    source.version = retired_version;
    return;
  }
  source.counts = std::exchange(received_counts_, {});
  source.checkpoint_expiry_time = context_.now + checkpoint_retention_time;
  apply_sent_counts(forwarding_source_, std::exchange(awaited_counts_, {}));
}

void LossReporter::count_aborted_packets() {
  get_source(get_settlement_id(forwarding_source_)).version = retired_version;
  for (const auto& [key, count] : std::exchange(forwarded_counts_, {}))
    replicator_.count_foreign_packets(witness::parse_total_key(key).first, GatewayEvent::queue_dropped, count);
}

Incarnation LossReporter::get_settlement_id(Incarnation source_id) const {
  return make_settlement_id(source_id, replicator_.get_first_tenure());
}

void LossReporter::clear_pending_counts() {
  if (pending_counts_.empty()) return;
  pending_counts_.clear();
  ++version_;
  // After a crash, the witnesses would return these packets although an owner's copy has them.
  next_send_time_ = distant_past;
}

void LossReporter::handle_replacement() {
  needs_empty_report_ = true;
  replicator_.collect_unclaimed_totals();
  final_totals_ = replicator_.get_totals();
  final_totals_expiry_time_ = context_.now + final_totals_retention_time;
}

void LossReporter::send_report(const ShardRecordCopy& record) {
  if (stream_ && (stream_->is_closed() || context_.now >= stream_->get_receive_time() + report_interval)) {
    stream_.reset();
  }
  if (!has_unreported_drops() || stream_ || context_.now < next_report_time_) return;
  const std::optional<SocketAddress> address = SocketAddress::parse(record.get_record().trunk_address());
  if (!address) return;
  if (!report_) prepare_report(record.get_tenure());
  if (report_->exact_tenure != record.get_tenure()) report_->exact_tenure = {};
  next_report_time_ = context_.now + report_interval;
  stream_.emplace(context_, *address, StreamPurpose::standby, standby::StandbyRecords::encode_message(*report_),
                  [this](ByteView) {
                    report_.reset();
                    version_ = get_next_report_version(version_);
                    if (dropped_counts_.empty() && needs_empty_report_) next_report_time_ = distant_past;
                    return false;
                  });
}

void LossReporter::prepare_report(Incarnation tenure) {
  const bool is_forwarded = has_unconfirmed_forwarding();
  version_ = get_next_report_version(version_);
  report_ = is_forwarded ? standby::LossReport{shard_id_, forwarding_source_, version_}
                         : standby::LossReport{shard_id_, context_.witnesses.get_sender(), version_, tenure};
  std::map<BundleId, uint64_t>& counts = is_forwarded ? forwarded_counts_ : dropped_counts_;
  if (counts.empty()) needs_empty_report_ = false;
  while (!counts.empty() && report_->dropped_counts.size() < witness::max_counts_per_record) {
    const auto node = counts.extract(counts.begin());
    report_->dropped_counts.push_back({node.key(), node.mapped()});
  }
}

void LossReporter::apply_dropped_counts(Incarnation tenure) {
  stream_.reset();
  for (; has_unreported_drops(); version_ = get_next_report_version(version_)) {
    if (!report_) prepare_report(tenure);
    apply_report(*std::exchange(report_, std::nullopt), tenure);
  }
  // A witness that this thread cannot reach would return its outdated counts to the next holder.
  if (!pending_counts_.empty() || std::exchange(applied_version_, version_) == version_) return;
  Source& source = get_source(context_.witnesses.get_sender());
  source.version = std::max(source.version, version_);
  source.checkpoint_expiry_time = context_.now + checkpoint_retention_time;
}

void LossReporter::apply_report(const standby::LossReport& report, Incarnation tenure) {
  if (is_forwarding_source(report.source)) return apply_sent_counts(report.source, report.dropped_counts);
  Source& source = get_source(report.source);
  source.checkpoint_expiry_time = context_.now + checkpoint_retention_time;
  if (report.number <= source.report_number) return;
  source.version = std::max(source.version, get_answered_version(std::exchange(source.report_number, report.number)));
  source.reported_counts.clear();
  if (report.dropped_counts.empty()) {
    source.version = std::max(source.version, report.number);
    for (auto& [bundle_id, packet_count] : source.counts)
      replicator_.merge_with_earlier_total(bundle_id, std::exchange(packet_count, 0));
  }
  const GatewayEvent event = report.exact_tenure == tenure ? GatewayEvent::queue_dropped : GatewayEvent::unconfirmed;
  for (auto [bundle_id, packet_count] : report.dropped_counts) {
    source.reported_counts[bundle_id] = packet_count;
    // A source that was only paused reports the packets that the witnesses have returned meanwhile.
    if (const auto returned = source.counts.find(bundle_id); returned != source.counts.end()) {
      const uint64_t known_count = std::min(returned->second, packet_count);
      returned->second -= known_count;
      packet_count -= known_count;
    }
    replicator_.count_foreign_packets(bundle_id, event, packet_count);
  }
}

void LossReporter::apply_returned_counts(const witness::Counts& record) {
  if (record.kind == witness::CountKind::total) return replicator_.apply_earlier_totals(record.source, record.counts);
  if (is_forwarding_source(record.source)) return apply_sent_counts(record.source, record.counts);
  // A witness that this thread cannot reach keeps outdated counts of it.
  if (record.source == context_.witnesses.get_sender()) return;
  Source& source = get_source(record.source);
  if (record.version < source.version) return;
  source.version = record.version;
  source.checkpoint_expiry_time = context_.now + checkpoint_retention_time;
  std::vector<witness::BundleCount> counts = record.counts;
  if (record.version < get_answered_version(source.report_number)) {
    for (auto& [bundle_id, packet_count] : counts) {
      if (const auto reported = source.reported_counts.find(bundle_id); reported != source.reported_counts.end())
        packet_count -= std::min(packet_count, reported->second);
    }
  }
  for (const auto& [bundle_id, packet_count] : counts) {
    uint64_t& known_count = source.counts[bundle_id];
    if (packet_count <= known_count) continue;
    replicator_.count_foreign_packets(bundle_id, GatewayEvent::unconfirmed,
                                      packet_count - std::exchange(known_count, packet_count));
  }
}

void LossReporter::apply_sent_counts(Incarnation source_id, std::span<const witness::BundleCount> counts) {
  if (is_forwarding_ && source_id == forwarding_source_) {
    awaited_counts_.insert(awaited_counts_.end(), counts.begin(), counts.end());
    return;
  }
  const bool is_recovered = !sources_.contains(get_settlement_id(source_id));
  const Incarnation id = is_recovered ? make_settlement_id(source_id, replicator_.get_recovered_first_tenure())
                                      : get_settlement_id(source_id);
  // The accounts then include an unknown part of the packets, and the totals add the rest.
  if (!sources_.contains(id) || sources_.at(id).version == retired_version) return;
  Source& source = get_source(id);
  source.checkpoint_expiry_time = context_.now + checkpoint_retention_time;
  for (const auto& [key, packet_count] : counts) {
    const BundleId bundle_id = witness::parse_total_key(key).first;
    uint64_t& known_count = source.counts[bundle_id];
    if (packet_count <= known_count) continue;
    const uint64_t lost_count = packet_count - std::exchange(known_count, packet_count);
    is_recovered ? replicator_.count_recovered_packets(bundle_id, lost_count)
                 : replicator_.count_foreign_packets(bundle_id, GatewayEvent::unconfirmed, lost_count);
  }
}

// The record has no `reported_counts`, so its version excludes the returned counts that need them.
standby::SourceState LossReporter::make_source_header(Incarnation source_id, const Source& source) {
  return {source_id, source.report_number, std::max(source.version, get_answered_version(source.report_number))};
}

std::vector<standby::SourceState> LossReporter::list_recent_sources(BundleId first_id, BundleId last_id) const {
  std::vector<standby::SourceState> states;
  for (const auto& [id, source] : sources_) {
    if (context_.now >= source.checkpoint_expiry_time) continue;
    standby::SourceState& state = states.emplace_back(make_source_header(id, source));
    const auto end = source.counts.upper_bound(last_id);
    for (auto entry = source.counts.lower_bound(first_id); entry != end; ++entry) {
      if (entry->second > 0) state.counts.push_back({entry->first, entry->second});
    }
  }
  return states;
}

std::vector<standby::SourceState> LossReporter::export_sources(bool includes_unchanged) {
  std::vector<standby::SourceState> states;
  for (auto& [id, source] : sources_) {
    if (!std::exchange(source.is_changed, false) && !includes_unchanged) continue;
    const standby::SourceState header = make_source_header(id, source);
    states.push_back(header);
    for (const auto& [bundle_id, packet_count] : source.counts) {
      if (states.back().counts.size() == witness::max_counts_per_record) states.push_back(header);
      states.back().counts.push_back({bundle_id, packet_count});
    }
  }
  return states;
}

void LossReporter::import_source(const standby::SourceState& state) {
  Source& source = get_source(state.source);
  source.report_number = std::max(source.report_number, state.report_number);
  source.version = std::max(source.version, state.version);
  for (const auto& [bundle_id, packet_count] : state.counts) source.counts[bundle_id] = packet_count;
}

LossReporter::Source& LossReporter::get_source(Incarnation source) {
  if (sources_.size() == max_source_count && !sources_.contains(source)) {
    sources_.erase(std::ranges::min_element(sources_, {}, [](const auto& entry) { return entry.second.use_time; }));
  }
  Source& entry = sources_[source];
  entry.use_time = context_.now;
  entry.is_changed = true;
  return entry;
}

void LossReporter::update_witnesses() {
  WitnessLinks& witnesses = context_.witnesses;
  if (replicator_.has_totals() && witnesses.has_responsive_keeper()) {
    send_totals(replicator_.take_totals());
    // The totals may include packets that were pending.
    next_send_time_ = distant_past;
  }
  if (context_.now >= final_totals_expiry_time_) final_totals_.clear();
  if (std::exchange(final_totals_keeper_version_, witnesses.get_keeper_version()) != witnesses.get_keeper_version())
    send_totals(final_totals_);
  if (version_ == 0 || sent_versions_ == std::pair(version_, witnesses.get_keeper_version())) return;
  if (context_.now >= next_send_time_ || context_.is_stopping) send_unreported_counts();
}

void LossReporter::send_totals(const Replicator::Totals& totals) {
  for (const auto& [source, counts] : totals)
    witness::send_counts({shard_id_, witness::CountKind::total, source}, counts, context_.witnesses);
}

void LossReporter::send_unreported_counts() {
  WitnessLinks& witnesses = context_.witnesses;
  sent_versions_ = {version_, witnesses.get_keeper_version()};
  next_send_time_ = context_.now + timing::heartbeat_interval / 2;
  std::map<BundleId, uint64_t> counts = dropped_counts_;
  for (const auto& [bundle_id, packet_count] : pending_counts_) counts[bundle_id] += packet_count;
  if (is_forwarding_) {
    Replicator::Totals totals;
    replicator_.append_forwarded_totals(totals);
    send_totals(totals);
  }
  if (!forwarded_counts_.empty()) {
    witness::send_counts({shard_id_, witness::CountKind::unreported, forwarding_source_}, forwarded_counts_, witnesses);
  }
  if (report_ && !is_forwarding_source(report_->source)) {
    for (const auto& [bundle_id, packet_count] : report_->dropped_counts) counts[bundle_id] += packet_count;
  }
  witness::send_counts({shard_id_, witness::CountKind::unreported, witnesses.get_sender(), version_}, counts,
                       witnesses);
}

}  // namespace stackbond
