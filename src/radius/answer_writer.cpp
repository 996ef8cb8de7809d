#include "radius/answer_writer.h"

#include <spdlog/spdlog.h>

#include "provisioning/radius_records.h"
#include "radius/settings.h"

namespace stackbond::radius {
namespace {

// A challenge counts as a rejection (RFC 2865, section 4.4). A rejected subscriber keeps its other settings.
Settings parse_answer(const Packet& response, const Settings& previous_answer) {
  const bool is_accepted = response.code == Code::access_accept;
  Settings answer = is_accepted ? parse_settings(response) : previous_answer;
  answer.set_is_suspended(!is_accepted);
  return answer;
}

}  // namespace

void AnswerWriter::fence_earlier_writers() {
  while (fence_.revision == 0) {
    const KeyValue entry = ledger_.read_keys({std::string(answer_fence_key)}).front();
    fence_ = {entry.key, ledger_.commit_transactions({make_replacement(entry, "")}).front().revision};
  }
}

std::set<BundleId> AnswerWriter::apply_answers(std::vector<Answer> answers) {
  std::set<BundleId> failed_ids;
  while (!answers.empty()) {
    if (ledger_.read_keys({fence_.key}).front().revision != fence_.revision)
      throw std::runtime_error("another instance has become the leader since the requests were sent");
    std::vector<BundleId> ids;
    std::ranges::transform(answers, std::back_inserter(ids), &Answer::id);
    std::vector<SubscriberSnapshot> snapshots = read_snapshots(ledger_, ids);
    std::vector<Answer> planned;
    std::vector<SubscriberChange> changes;
    for (size_t index = 0; index < answers.size(); ++index) {
      SubscriberSnapshot& snapshot = snapshots[index];
      if (snapshot.revision == 0 || snapshot.record.is_removed()) continue;
      SubscriberChange change = plan_change(snapshot, answers[index]);
      if (!answers[index].error.empty()) failed_ids.insert(snapshot.id);
      if (change.additions.writes.empty() && is_equal(snapshot.state, snapshot.record.radius_state())) continue;
      changes.push_back(std::move(change));
      planned.push_back(std::move(answers[index]));
    }
    const ChangeResult result = apply_changes(ledger_, changes);
    answers.clear();
    for (const size_t index : result.outdated_indexes) answers.push_back(planned[index]);
    for (const auto& [index, error] : result.errors) {
      if (planned[index].error.empty()) answers.emplace_back(planned[index]).error = error;
    }
  }
  return failed_ids;
}

SubscriberChange AnswerWriter::plan_change(SubscriberSnapshot& snapshot, Answer& answer) const {
  SubscriberChange change{.name = snapshot.record.name()};
  // An earlier release did not reserve the prefixes that its CoA replaced, so they may be the cause of the error.
  if (!answer.error.empty() && snapshot.state.has_coa() && !snapshot.record.radius_state().has_coa())
    snapshot.state.mutable_coa()->mutable_base()->clear_routed_prefixes();
  try {
    if (answer.error.empty()) {
      const Settings settings = parse_answer(answer.response, snapshot.state.answer());
      validate_change(make_change(change.name, {}, settings));
      const bool is_coa_newer = snapshot.state.latest_request().arrival_time() != answer.request_arrival_time;
      change = plan_answer(snapshot, settings, is_coa_newer, ledger_.create_stamp().time);
    }
  } catch (const std::invalid_argument& error) {
    answer.error = error.what();
  }
  if (!answer.error.empty() && answer.error != snapshot.authorization.error())
    spdlog::warn("cannot apply a RADIUS answer: subscriber={} cause={}", to_underlying(answer.id), answer.error);
  snapshot.authorization.set_error(answer.error);
  const std::vector<std::string> classes = answer.response.list_values("Class");
  snapshot.authorization.mutable_classes()->Assign(classes.begin(), classes.end());
  change = attach_snapshot(std::move(change), snapshot);
  change.additions.conditions.push_back(fence_);
  return change;
}

}  // namespace stackbond::radius
