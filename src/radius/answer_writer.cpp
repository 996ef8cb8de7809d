#include "radius/answer_writer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "radius/service_mapping.h"
#include "radius/subscriber_update.h"

namespace stackbond::radius {
namespace {

// One answer, over as many attempts as it takes.
struct AnswerTask {
  const Answer* answer;
  Service service;
  // Why the ledger has refused the earlier attempts. The second attempt has only the rates, and the third no setting.
  std::vector<std::string> conflicts;

  [[nodiscard]] bool is_accepted() const { return answer->response.code == Code::access_accept; }
  [[nodiscard]] bool is_refusal() const { return !is_accepted() || !service.block_cause.empty(); }
};

std::string describe_error(const AnswerTask& task) {
  constexpr size_t max_cause_count = 4;
  std::vector<std::string> causes = task.conflicts;
  if (!task.is_refusal()) {
    causes.insert(causes.end(), task.service.invalid_values.begin(), task.service.invalid_values.end());
    for (const std::string& attribute : task.service.unknown_attributes)
      causes.push_back(attribute + " is in neither block_attributes nor ignored_attributes");
  }
  causes.resize(std::min(causes.size(), max_cause_count));
  return fmt::format("{}", fmt::join(causes, "; "));
}

bool is_coa_newer(const SubscriberSnapshot& snapshot, const AnswerTask& task) {
  return snapshot.state.latest_request().arrival_time() != task.answer->coa_arrival_time;
}

// Returns whether the answer would end a block that a CoA request may have set after the Access-Request.
bool is_outdated_answer(const SubscriberSnapshot& snapshot, const AnswerTask& task) {
  const Settings& stored = snapshot.state.answer();
  const bool suspends = task.is_refusal() && !task.service.is_restriction;
  return is_coa_newer(snapshot, task) && !suspends &&
         (stored.is_suspended() || (stored.is_restricted() && !task.service.is_restriction));
}

SubscriberChange plan_settings(SubscriberSnapshot& snapshot, const AnswerTask& task, const GroupOptions& options,
                               WallTime now) {
  if (task.conflicts.size() > 1) return {.name = snapshot.record.name()};
  if (task.service.is_restriction)
    return plan_restriction(snapshot, task.conflicts.empty() ? task.service.settings : Settings(), now);
  if (task.is_refusal()) return plan_suspension(snapshot, now);
  Settings settings = task.service.settings;
  if (task.conflicts.empty() && task.service.is_understood()) {
    return plan_acceptance(snapshot, std::move(settings), options.default_rates, is_coa_newer(snapshot, task), now);
  }
  if (!task.conflicts.empty()) settings.clear_ipv4_address();
  return plan_partial_acceptance(snapshot, settings, now);
}

SubscriberChange plan_answer(SubscriberSnapshot& snapshot, const AnswerTask& task, const GroupOptions& options,
                             WallTime now) {
  // An earlier release did not reserve the prefixes that its CoA replaced, so they may be the cause of the conflict.
  if (!task.conflicts.empty() && snapshot.state.has_coa() && !snapshot.record.radius_state().has_coa())
    snapshot.state.mutable_coa()->mutable_base()->clear_routed_prefixes();
  const bool is_outdated = is_outdated_answer(snapshot, task);
  const SubscriberChange change =
      is_outdated ? SubscriberChange{.name = snapshot.record.name()} : plan_settings(snapshot, task, options, now);
  Authorization& authorization = snapshot.authorization;
  authorization.set_error(describe_error(task));
  if (!is_outdated && (task.is_refusal() || !snapshot.state.answer().is_suspended()))
    authorization.set_block_cause(task.service.block_cause);
  if (task.is_accepted()) {
    const std::vector<std::string> classes = task.answer->response.list_values("Class");
    authorization.mutable_classes()->Assign(classes.begin(), classes.end());
  }
  return attach_snapshot(change, snapshot);
}

std::vector<AnswerTask> make_tasks(LedgerClient& ledger, const GroupOptions& options,
                                   const std::vector<Answer>& answers) {
  std::optional<std::vector<Pool>> pools;
  const auto get_pools = [&]() -> const std::vector<Pool>& {
    return pools ? *pools : pools.emplace(read_pools(ledger));
  };
  std::vector<AnswerTask> tasks;
  for (const Answer& answer : answers) {
    AnswerTask& task = tasks.emplace_back(AnswerTask{&answer});
    if (task.is_accepted()) task.service = map_attributes(answer.response.attributes, options, get_pools);
  }
  return tasks;
}

}  // namespace

std::map<BundleId, AnswerResult> apply_answers(LedgerClient& ledger, const GroupOptions& options,
                                               const Transaction::Condition& fence,
                                               const std::vector<Answer>& answers) {
  constexpr size_t max_attempt_count = 3;
  std::map<BundleId, AnswerResult> results;
  for (std::vector<AnswerTask> tasks = make_tasks(ledger, options, answers); !tasks.empty();) {
    if (ledger.read_keys({fence.key}).front().revision != fence.revision)
      throw std::runtime_error("another instance has become the leader");
    std::vector<BundleId> ids;
    for (const AnswerTask& task : tasks) ids.push_back(task.answer->id);
    std::vector<AnswerTask> planned_tasks;
    std::vector<SubscriberChange> changes;
    auto next_task = tasks.begin();
    for (SubscriberSnapshot& snapshot : read_snapshots(ledger, ids)) {
      AnswerTask& task = *next_task++;
      const std::string previous_error = snapshot.authorization.error();
      SubscriberChange change = plan_answer(snapshot, task, options, ledger.create_stamp().time);
      const std::string& error = snapshot.authorization.error();
      results[snapshot.id] = {snapshot.authorization.classes(), task.is_accepted(),
                              snapshot.state.answer().is_suspended(), !error.empty(),
                              !task.conflicts.empty() || !task.service.invalid_values.empty()};
      if (snapshot.revision == 0 || snapshot.record.is_removed()) continue;
      if (change.additions.writes.empty() && is_equal(snapshot.state, snapshot.record.radius_state())) continue;
      if (!error.empty() && previous_error.empty())
        spdlog::warn("cannot apply a RADIUS answer in full: subscriber={} cause={}", change.name, error);
      change.additions.conditions.push_back(fence);
      changes.push_back(std::move(change));
      planned_tasks.push_back(std::move(task));
    }
    const ChangeResult result = apply_changes(ledger, changes);
    tasks.clear();
    for (const size_t index : result.outdated_indexes) tasks.push_back(planned_tasks[index]);
    for (const auto& [index, error] : result.errors) {
      planned_tasks[index].conflicts.push_back(error);
      if (planned_tasks[index].conflicts.size() < max_attempt_count) tasks.push_back(planned_tasks[index]);
    }
  }
  return results;
}

}  // namespace stackbond::radius
