#include "lab/simulator/verdict.h"

#include <fmt/format.h>

namespace stackbond::lab {
namespace {

FailureClass classify_violation(ViolationKind kind) {
  using enum ViolationKind;
  if (kind == join_time || kind == resume_time || kind == silent_refusal) return FailureClass::time_limit;
  return kind == uncounted_loss || kind == overcounted_loss || kind >= unbilled_bytes ? FailureClass::counter
                                                                                      : FailureClass::safety;
}

template <typename Kind, typename Visitor>
void visit_occurred_kinds(const Counters<Kind>& counters, Visitor visit_kind) {
  for (size_t index = 0; index < counters.values.size(); ++index) {
    if (counters.values[index] > 0) visit_kind(static_cast<Kind>(index), counters.values[index]);
  }
}

}  // namespace

std::optional<FailureClass> Verdict::get_failure_class() const {
  std::optional<FailureClass> result;
  const auto add_class = [&](FailureClass value) { result = std::max(result.value_or(value), value); };
  visit_occurred_kinds(violations, [&](ViolationKind kind, uint64_t) { add_class(classify_violation(kind)); });
  visit_occurred_kinds(failures, [&](SimulationFailure kind, uint64_t) {
    add_class(kind == SimulationFailure::late_recovery ? FailureClass::time_limit : FailureClass::safety);
  });
  if (longest_miss > max_tolerated_miss) add_class(FailureClass::safety);
  return result;
}

std::vector<std::pair<std::string_view, uint64_t>> Verdict::list_failures() const {
  std::vector<std::pair<std::string_view, uint64_t>> result;
  const auto add_kind = [&](auto kind, uint64_t count) { result.emplace_back(get_name(kind), count); };
  visit_occurred_kinds(violations, add_kind);
  visit_occurred_kinds(failures, add_kind);
  return result;
}

Verdict make_verdict(const Report& report) {
  Verdict verdict;
  for (size_t index = 0; index < verdict.violations.values.size(); ++index) {
    const Report& count = report.at("violations").at(std::string(get_name(static_cast<ViolationKind>(index))));
    verdict.violations.values[index] = count.is_null() ? 0 : count.get<uint64_t>();
  }
  verdict.failures[SimulationFailure::unexpected_loss] = report.at("simulation").value("unexpected_loss", 0U);
  verdict.failures[SimulationFailure::missing_profile] = report.at("simulation").value("missing_profile", false);
  if (verdict.failures.get_total() == 0)
    verdict.failures[SimulationFailure::late_recovery] = report.at("failures").size();
  verdict.failures[SimulationFailure::no_recovery] = report.at("simulation").value("no_recovery", 0U);
  verdict.longest_miss = std::chrono::duration_cast<Duration>(report.at("longest_miss_ms").get<double>() * 1ms);
  return verdict;
}

std::string format_verdict(const Verdict& verdict) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : verdict.list_failures()) parts.push_back(fmt::format("{}={}", name, count));
  if (verdict.longest_miss > Duration{}) {
    parts.push_back(fmt::format("longest_miss_ms={:.0f}", to_milliseconds(verdict.longest_miss)));
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

}  // namespace stackbond::lab
