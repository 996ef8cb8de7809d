#include "lab/checker/findings.h"

namespace stackbond::lab {

void Findings::add_violation(ViolationKind kind, uint64_t count, std::string example) {
  violations[kind] += count;
  std::vector<std::string>& texts = examples[kind];
  if (texts.size() < max_example_count) texts.push_back(std::move(example));
}

Findings& Findings::operator+=(const Findings& other) {
  violations += other.violations;
  for (const auto& [kind, texts] : other.examples) {
    for (const std::string& text : texts) add_violation(kind, 0, text);
  }
  for (const Direction direction : both_directions) traffic[direction] += other.traffic[direction];
  sites += other.sites;
  joins += other.joins;
  refusals += other.refusals;
  resumption_refusals += other.resumption_refusals;
  join_times += other.join_times;
  raw_join_times += other.raw_join_times;
  acceptance_times += other.acceptance_times;
  longest_stall = std::max(longest_stall, other.longest_stall);
  longest_miss = std::max(longest_miss, other.longest_miss);
  for (size_t index = 0; index < stalls.size(); ++index) stalls[index] += other.stalls[index];
  orphan_term_times += other.orphan_term_times;
  interactive_delays += other.interactive_delays;
  unaffected_delays_outside_faults += other.unaffected_delays_outside_faults;
  unaffected_delays_during_faults += other.unaffected_delays_during_faults;
  tcp_goodputs.insert(tcp_goodputs.end(), other.tcp_goodputs.begin(), other.tcp_goodputs.end());
  for (const auto& [second, delays] : other.interactive_delays_by_second)
    interactive_delays_by_second[second] += delays;
  for (const Direction direction : both_directions)
    std::ranges::copy(other.site_deliveries[direction], std::back_inserter(site_deliveries[direction]));
  return *this;
}

}  // namespace stackbond::lab
