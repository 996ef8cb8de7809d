#include "group/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/timing.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// Long enough for the eviction of a member that its monitors cannot reach.
constexpr Duration initial_bid_delay = 2 * timing::silence_timeout;
constexpr Duration min_hold_down = 1s;
constexpr Duration max_hold_down = 8s;
// The hold-down doubles with each eviction that follows a shorter membership than this.
constexpr Duration stable_membership_time = 10s;

}  // namespace

Membership::Membership(ControlContext& context, const Directory& directory, ledger::MemberRecord record,
                       std::function<void()> handle_eviction)
    : context_(context),
      directory_(directory),
      record_(std::move(record)),
      handle_eviction_(std::move(handle_eviction)) {}

TimePoint Membership::poll(RegistrationPermit permit) {
  const Revision stored_revision = directory_.get_member_revision(context_.self_id);
  // The watch may deliver an eviction together with the record's deletion, which has no revision.
  if (revision_ && stored_revision == 0 && directory_.get_highest_revision() >= *revision_)
    observe_own_revision(*revision_ + 1);
  observe_own_revision(stored_revision);
  if (is_member() || is_registering_ || is_leaving_) return no_deadline;
  if (permit != RegistrationPermit::at_once && context_.now < hold_down_deadline_) return hold_down_deadline_;
  if (permit != RegistrationPermit::none && directory_.is_loaded()) commit_registration();
  return no_deadline;
}

void Membership::leave_group() {
  is_leaving_ = true;
  if (!is_member()) return;
  ledger::MemberRecord record = record_;
  record.set_is_evicted(true);
  record.set_has_left(true);
  context_.commit_transaction({{make_condition()}, {{make_member_key(context_.self_id), record.SerializeAsString()}}},
                              [this](const TransactionResult& result) {
                                observe_own_revision(result.is_applied ? result.revision : result.current[0].revision);
                              });
}

void Membership::observe_own_revision(Revision revision) {
  highest_observed_revision_ = std::max(highest_observed_revision_, revision);
  if (!revision_ || highest_observed_revision_ <= *revision_) return;
  revision_.reset();
  if (is_leaving_) return handle_eviction_();
  const bool was_stable = context_.now - registration_time_ >= stable_membership_time;
  hold_down_ = was_stable ? min_hold_down : std::clamp(2 * hold_down_, min_hold_down, max_hold_down);
  hold_down_deadline_ = context_.now + hold_down_;
  ++context_.counters[ControlCounter::own_evictions];
  spdlog::warn("this server was evicted, or another one uses its id: name={} hold_down_ms={}", record_.name(),
               to_milliseconds(hold_down_));
  handle_eviction_();
}

bool Membership::is_established() const {
  return is_member() && context_.now - registration_time_ >= initial_bid_delay;
}

bool Membership::was_recently_evicted() const {
  return hold_down_ > Duration::zero() && context_.now - registration_time_ < stable_membership_time;
}

Incarnation Membership::get_incarnation() const {
  return Incarnation{is_member() || is_registering_ ? record_.incarnation() : 0};
}

Transaction::Condition Membership::make_condition() const {
  return {make_member_key(context_.self_id), revision_.value_or(-1)};
}

void Membership::commit_registration() {
  is_registering_ = true;
  record_.set_incarnation(context_.random.generate_uint64() | 1);
  const std::string key = make_member_key(context_.self_id);
  const std::string value = record_.SerializeAsString();
  context_.commit_transaction(
      {{{key, highest_observed_revision_}}, {{key, value}}}, [this, value](const TransactionResult& result) {
        is_registering_ = false;
        const Revision revision = result.is_applied ? result.revision : result.current[0].revision;
        if (result.is_applied || result.current[0].value == value) {
          revision_ = revision;
          registration_time_ = context_.now;
          spdlog::info("joined the group: name={} incarnation={:016x}", record_.name(), record_.incarnation());
        }
        if (revision == 0) highest_observed_revision_ = 0;
        observe_own_revision(revision);
      });
}

}  // namespace stackbond
