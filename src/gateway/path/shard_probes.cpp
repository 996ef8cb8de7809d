#include "gateway/path/shard_probes.h"

namespace stackbond {
namespace {

// In rounds, for an address whose probes return. A previous holder forwards while the block probes reach it.
constexpr uint64_t block_probe_interval = 8;
constexpr uint64_t standby_probe_interval = 32;
// A late router still applies the route changes from before a tenure, so a new holder probes in every round.
constexpr uint64_t new_holder_round_count = count_rounds(timing::resume_limit);
// For an address that has been silent for a whole window.
constexpr uint64_t silent_probe_interval = 4;
constexpr size_t max_blocks_per_round = 4;
constexpr size_t max_probe_gap_count = 16;

void append_probe_gap(const ProbeGap& gap, std::vector<ProbeGap>& gaps) {
  if (gaps.size() < max_probe_gap_count) return gaps.push_back(gap);
  gaps.back() = {gaps.back().start_time, gap.end_time, /*has_loss=*/true};
}

}  // namespace

bool ShardProbes::set_probing(const std::vector<PoolBlock>& blocks, ShardProbing probing) {
  if (blocks == blocks_ && probing == probing_) return false;
  // An added pool leaves the indexes of the others valid.
  const bool keeps_blocks =
      blocks.size() >= blocks_.size() && std::ranges::equal(blocks_, std::span(blocks).first(blocks_.size()));
  blocks_ = blocks;
  for (const bool is_ipv4 : {false, true}) {
    addresses_[is_ipv4] = list_probe_addresses(blocks, is_ipv4);
    if (addresses_[is_ipv4].size() > UINT8_MAX) addresses_[is_ipv4].resize(UINT8_MAX);
  }
  if (!is_held()) tenure_start_round_ = rounds_.get_round();
  probing_ = probing;
  for (Route& route : routes_) {
    if (!keeps_blocks) route.block.block_index = route.standby.block_index = 0;
    if (!probing.has_standby_route) route.standby = {};
    if (probing.blocks == BlockProbing::none) route = {.standby = route.standby};
  }
  if (probing.blocks == BlockProbing::none) {
    start_time_ = loss_start_time_ = no_deadline;
    covered_time_ = distant_past;
    gaps_.clear();
  }
  return true;
}

void ShardProbes::advance_round() {
  for (Route& route : routes_) {
    route.block.series.advance_round();
    route.standby.series.advance_round();
    route.arrivals.advance_round();
  }
}

void ShardProbes::write_probes(ProbeWriter& writer) {
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!has_addresses(index)) continue;
    if (probing_.has_standby_route) write_address_probes(index, ProbeKind::standby, writer);
    if (probing_.blocks != BlockProbing::none) write_address_probes(index, ProbeKind::block, writer);
  }
}

void ShardProbes::write_first_probes(TimePoint now, ProbeWriter& writer) {
  if (probing_.blocks == BlockProbing::none || start_time_ != no_deadline) return;
  start_time_ = now;
  round_ = rounds_.get_round();
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (has_addresses(index) && !routes_[index].arrivals.is_sent(0))
      write_address_probes(index, ProbeKind::block, writer);
  }
}

ProbeTarget ShardProbes::make_target(size_t path_number, ProbeKind kind, size_t block_index) const {
  ProbeLabel label = paths_[path_number].get_label();
  const Route& route = routes_[path_number];
  label.kind = kind;
  label.block_index = static_cast<uint8_t>(block_index);
  label.sequence = rounds_.get_round();
  label.flow = (kind == ProbeKind::block ? route.arrivals : route.standby.series).select_flow(label.sequence);
  const ProbeAddresses& addresses = get_addresses(label.is_ipv4)[block_index];
  return {addresses.source, kind == ProbeKind::block ? addresses.block : addresses.standby, shard_id_, label};
}

void ShardProbes::write_address_probes(size_t path_number, ProbeKind kind, ProbeWriter& writer) {
  const RouterPath& path = paths_[path_number];
  Route& route = routes_[path_number];
  const bool is_block = kind == ProbeKind::block;
  AddressProbes& probes = is_block ? route.block : route.standby;
  const bool has_primary_probe = path.has_written_primary_probe(shard_id_, kind);
  const uint64_t phase = rounds_.get_round() + to_underlying(shard_id_);
  const bool is_takeover =
      is_block && (!is_held() || rounds_.get_round() < tenure_start_round_ + new_holder_round_count);
  const bool is_due = phase % (is_block ? block_probe_interval : standby_probe_interval) == 0 ||
                      !probes.series.is_returning() || probes.series.get_silent_round_count() > 0 || is_takeover;
  if (!is_due && !has_primary_probe) return;
  probes.series.record_send();
  if (is_block) route.arrivals.record_send();
  const ProbeSeries& arrivals = is_block ? route.arrivals : probes.series;
  if (arrivals.is_returning()) {
    if (!has_primary_probe) writer.write_probe(make_target(path_number, kind, probes.block_index));
    // A gateway that lacks a later pool may still get the packets of the earlier ones.
    for (size_t index = 0; is_takeover && index < std::min<size_t>(probes.block_index, max_blocks_per_round); ++index)
      writer.write_probe(make_target(path_number, kind, index));
    return;
  }
  if (arrivals.get_silent_round_count() > int{ProbeRounds::max_age} && phase % silent_probe_interval != 0) return;
  // The holder may have failed before it announced a new pool. That block's probes would return at once, while the
  // routers still send the other blocks' packets to the holder.
  if (is_block && route.standby.series.is_returning())
    return writer.write_probe(make_target(path_number, kind, route.standby.block_index));
  const size_t block_count = get_addresses(path.get_label().is_ipv4).size();
  for (size_t index = 0; index < std::min(block_count, max_blocks_per_round); ++index) {
    // Each value lasts for silent_probe_interval rounds, so that slow probes skip no block.
    const uint64_t first_index = rounds_.get_round() / silent_probe_interval * max_blocks_per_round;
    writer.write_probe(make_target(path_number, kind, (first_index + index) % block_count));
  }
}

void ShardProbes::record_return(const ProbeLabel& label, uint64_t age, bool is_forwarded) {
  Route& route = routes_[get_path_number(label)];
  AddressProbes& probes = label.kind == ProbeKind::block ? route.block : route.standby;
  if (!probes.series.is_sent(age) || label.block_index >= get_addresses(label.is_ipv4).size()) return;
  // Of several blocks that return in one round, the first stays.
  const ProbeSeries& arrivals = label.kind == ProbeKind::block ? route.arrivals : probes.series;
  if (!arrivals.is_returning()) probes.block_index = label.block_index;
  if (label.kind == ProbeKind::block) route.arrivals.record_return(age, label.flow);
  if (is_forwarded) return;
  if (label.kind == ProbeKind::block && label.block_index < probes.block_index) {
    // The later block's returns have not shown where this one's packets went.
    probes.block_index = label.block_index;
    const TimePoint send_time = rounds_.get_send_time(age);
    if (covered_time_ != distant_past && probes.series.is_returning() && probes.returns.start_time < send_time)
      append_probe_gap({probes.returns.start_time, std::max(send_time, covered_time_ + 1ms), /*has_loss=*/true}, gaps_);
  }
  const uint64_t round = rounds_.get_round() - age;
  if (round > probes.returned_round) {
    bool has_gap = probes.returned_round == 0 || probes.series.has_failed();
    for (uint64_t earlier = age + 1; earlier <= ProbeRounds::max_age && earlier < age + round - probes.returned_round;
         ++earlier)
      has_gap = has_gap || probes.series.is_sent(earlier);
    probes.returned_round = round;
    probes.returns.last_time = rounds_.get_send_time(age);
    if (has_gap) probes.returns.start_time = probes.returns.last_time;
  }
  probes.series.record_return(age, label.flow);
}

// A route that has returned its latest probe counts as unchanged while the path's primary probes return.
bool ShardProbes::is_covered(size_t path_number, uint64_t age) const {
  const RouterPath& path = paths_[path_number];
  if (!has_addresses(path_number) || !path.may_carry_packets()) return true;
  if (path.has_had_silent_flows(age)) return false;
  const ProbeSeries& arrivals = routes_[path_number].arrivals;
  const ProbeSeries& primary = path.get_primary_series();
  if (!arrivals.is_sent(age)) return primary.is_returned(age);
  // A block probe is small, so it does not show a low MTU.
  return arrivals.is_returned(age) &&
         (primary.is_returned(age) || path.get_link_series().is_returned(age) || !primary.is_sent(age));
}

void ShardProbes::find_gaps(uint64_t loss_age) {
  if (start_time_ == no_deadline) return;
  for (; round_ <= rounds_.get_round(); ++round_) {
    const uint64_t age = rounds_.get_round() - round_;
    bool is_complete = true;
    for (size_t index = 0; index < paths_.size(); ++index) is_complete = is_complete && is_covered(index, age);
    if (is_complete) {
      record_covered_round(std::max(rounds_.get_send_time(age), start_time_));
    } else if (age >= loss_age) {
      record_loss(age);
    } else {
      break;
    }
  }
  // Both faults show only some time after they have begun.
  const auto has_hidden_loss = [](const RouterPath& path) { return path.has_silent_flows() || path.has_lost_uplink(); };
  if (std::ranges::any_of(paths_, has_hidden_loss) && covered_time_ != distant_past && !has_open_gap())
    loss_start_time_ = std::max(rounds_.get_send_time(0) - FlowSweep::max_detection_time, start_time_);
}

// A route of this shard alone may have changed at any time after its previous probe.
void ShardProbes::record_loss(uint64_t age) {
  loss_start_time_ = std::min(loss_start_time_, covered_time_);
  for (size_t index = 0; index < paths_.size(); ++index) {
    const ProbeSeries& arrivals = routes_[index].arrivals;
    if (is_covered(index, age) || !paths_[index].get_primary_series().is_returned(age)) continue;
    uint64_t previous_age = age + 1;
    while (previous_age < ProbeRounds::max_age && previous_age < age + block_probe_interval &&
           !arrivals.is_sent(previous_age))
      ++previous_age;
    if (previous_age <= ProbeRounds::max_age && arrivals.is_returned(previous_age))
      loss_start_time_ = std::min(loss_start_time_, rounds_.get_send_time(previous_age));
  }
}

void ShardProbes::record_covered_round(TimePoint send_time) {
  const ProbeGap gap{std::min(loss_start_time_, covered_time_), send_time, has_open_gap()};
  covered_time_ = send_time;
  loss_start_time_ = no_deadline;
  if (!gap.has_loss && gap.start_time >= gap.end_time - max_unlisted_gap) return;
  append_probe_gap(gap, gaps_);
}

std::optional<ShardProbes::Candidate> ShardProbes::find_candidate(size_t path_number) const {
  if (!has_addresses(path_number)) return std::nullopt;
  const std::vector<ProbeAddresses>& addresses = get_addresses(paths_[path_number].get_label().is_ipv4);
  std::optional<Candidate> best;
  const auto add_candidate = [&](ProbeKind kind, const AddressProbes& probes) {
    const Candidate candidate{make_target(path_number, kind, probes.block_index), probes.series.is_returning(),
                              kind == ProbeKind::block ? std::optional(addresses[probes.block_index]) : std::nullopt,
                              probes.returns.last_time};
    if (!best || candidate.get_rank() > best->get_rank()) best = candidate;
  };
  if (probing_.has_standby_route) add_candidate(ProbeKind::standby, routes_[path_number].standby);
  if (is_held()) add_candidate(ProbeKind::block, routes_[path_number].block);
  return best;
}

bool ShardProbes::has_lost_route(size_t path_number) const { return routes_[path_number].arrivals.has_failed(); }

RouteReturns ShardProbes::get_route_returns(size_t path_number) const {
  const AddressProbes& probes = routes_[path_number].block;
  return {probes.series.has_failed() ? no_deadline : probes.returns.start_time, probes.returns.last_time};
}

}  // namespace stackbond
