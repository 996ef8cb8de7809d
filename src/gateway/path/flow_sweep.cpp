#include "gateway/path/flow_sweep.h"

#include <algorithm>

namespace stackbond {
namespace {

constexpr int min_flow_loss_count = 6;
constexpr int min_silent_flow_count = 3;
// A filter for single ports must not add up to a fault.
constexpr int max_unanswered_round_count = 256;
// The next test needs a shard, whose packets are lost until the detection.
constexpr int max_untested_round_count = count_rounds(60s);
// A block's first two addresses and its last are the probes' sources.
constexpr uint32_t first_sweep_offset = 2;
constexpr uint32_t probe_source_count = 3;

IpAddress select_sweep_destination(const ProbeAddresses& block, uint16_t port_index) {
  const uint32_t offset = first_sweep_offset + port_index / 2U % (block.address_count - probe_source_count);
  IpAddress address = block.block;
  address.bytes.back() = static_cast<uint8_t>((address.bytes.back() & ~(block.address_count - 1)) + offset);
  return address;
}

}  // namespace

void FlowSweep::write_round(const ProbeTarget& target, const ProbeSeries& control,
                            const std::optional<ProbeAddresses>& block, bool adds_flows, ProbeWriter& writer) {
  const bool has_block = block && block->address_count > probe_source_count;
  const bool has_new_loss = count_losses(control);
  update_state(has_block, has_new_loss);
  const bool is_testing_fault =
      untested_count_ > 0 || has_new_loss || (has_silent_flows() && state_ != State::untested_addresses);
  const size_t count = is_testing_fault ? max_flow_count : flows_.size() + (adds_flows ? 1 + size_t{has_block} : 0);
  for (; flows_.size() < std::min(count, max_flow_count); next_index_ = (next_index_ + 1) % ProbeFlow::port_count)
    flows_.push_back({.port_index = next_index_, .has_own_destination = has_block && next_index_ % 2 == 1});
  for (const Flow& flow : flows_) {
    ProbeTarget probe = target;
    probe.label.kind = ProbeKind::sweep;
    probe.label.flow.port_index = flow.port_index;
    const bool has_own_destination = flow.has_own_destination && has_block;
    if (has_own_destination) probe.destination = select_sweep_destination(*block, flow.port_index);
    writer.write_probe(probe);
    if (!has_own_destination || flow.is_destination_reachable || flow.unanswered_count == 0) continue;
    probe.label.kind = ProbeKind::sweep_control;
    probe.source = flow.unanswered_count % 2 == 1 ? block->block : block->standby;
    writer.write_probe(probe);
  }
}

bool FlowSweep::count_losses(const ProbeSeries& control) {
  bool has_new_loss = false;
  for (Flow& flow : flows_) ++flow.unanswered_count;
  const auto is_obsolete = [&](Flow& flow) {
    const int loss_count = flow.unanswered_count - control.count_pending_rounds();
    const bool may_be_filtered = flow.has_own_destination && !flow.is_destination_reachable;
    if (loss_count >= min_flow_loss_count && !may_be_filtered) flow.is_silent = true;
    has_new_loss = has_new_loss || (loss_count > 0 && !flow.is_silent && !may_be_filtered);
    return flow.unanswered_count > max_unanswered_round_count || (loss_count >= min_flow_loss_count && may_be_filtered);
  };
  flows_.erase(std::remove_if(flows_.begin(), flows_.end(), is_obsolete), flows_.end());
  return has_new_loss;
}

// Silent flows also return when the target changes, so only many new ones show a repair.
void FlowSweep::update_state(bool has_block, bool has_new_loss) {
  // That takes more rounds than another flow needs to count as silent.
  constexpr int min_returned_count = (min_flow_loss_count + 2) * max_flow_count;
  const bool has_silent_port =
      std::ranges::any_of(flows_, [](const Flow& flow) { return flow.is_silent && !flow.has_own_destination; });
  if (has_suspected_flow() || state_ == State::untested_addresses) returned_count_ = 0;
  untested_round_count_ = state_ == State::untested_addresses ? untested_round_count_ + 1 : 0;
  if (state_ == State::clean && std::ranges::count(flows_, true, &Flow::is_silent) < min_silent_flow_count) return;
  if ((returned_count_ >= min_returned_count && !has_new_loss) || untested_round_count_ > max_untested_round_count) {
    state_ = State::clean;
  } else if (has_silent_port || state_ == State::dead_ports) {
    state_ = State::dead_ports;
  } else {
    state_ = has_block ? State::dead_addresses : State::untested_addresses;
  }
}

void FlowSweep::record_return(const ProbeLabel& label) {
  const auto flow = std::ranges::find(flows_, label.flow.port_index, &Flow::port_index);
  if (flow == flows_.end()) return;
  if (label.kind == ProbeKind::sweep_control) {
    flow->is_destination_reachable = true;
    return;
  }
  flows_.erase(flow);
  if (untested_count_ > 0) --untested_count_;
  if (has_silent_flows()) ++returned_count_;
}

bool FlowSweep::has_suspected_flow() const { return std::ranges::any_of(flows_, &Flow::is_silent); }

}  // namespace stackbond
