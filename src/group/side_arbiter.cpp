#include "group/side_arbiter.h"

#include "ledger/keys.h"

namespace stackbond {
namespace {

// Both the time for an answer and the pause after one. A side whose peers fail thus serves within the resume limit.
constexpr Duration challenge_interval = 2 * timing::silence_timeout;

// The value of a challenge from a side that could end any lease.
constexpr std::string_view qualified_challenge = "qualified";

}  // namespace

SideArbiter::SideArbiter(ControlContext& context, const Directory& directory, const Membership& membership,
                         const FailureDetector& failure_detector, const SocketAddress& control_address)
    : context_(context),
      directory_(directory),
      membership_(membership),
      failure_detector_(failure_detector),
      control_address_(control_address),
      change_time_(context.now) {
  context.start_watch(std::string(challenge_prefix), [this](const WatchUpdate& update) {
    const Revision revision = update.entries.empty() ? 0 : update.entries.back().revision;
    if (std::exchange(revision_, revision) != revision) change_time_ = context_.now;
    is_challenger_qualified_ = revision != 0 && update.entries.back().value == qualified_challenge;
  });
}

void SideArbiter::poll(bool is_healthy, bool reaches_every_shard) {
  if (is_committing_ || !is_healthy || !context_.has_quorum()) return;
  if (is_separated()) {
    if (has_open_challenge()) return;
    const bool is_qualified = failure_detector_.can_side_serve() && failure_detector_.reaches_over_a_third_of_servers();
    // A qualified side goes first.
    if (context_.now < change_time_ + challenge_interval / (is_qualified ? 2 : 1)) return;
    change_time_ = context_.now;
    commit_challenge(std::string(is_qualified ? qualified_challenge : "unqualified"));
  } else if (revision_ != 0 && membership_.is_established() && context_.reaches_gateway &&
             answered_revision_ != revision_ &&
             (!is_challenger_qualified_ ||
              (has_accepting_member() && (reaches_every_shard || are_over_a_third_members())))) {
    answered_revision_ = revision_;
    commit_challenge(std::nullopt);
  }
}

RegistrationPermit SideArbiter::get_permit() const {
  if (!is_separated()) return RegistrationPermit::after_hold_down;
  const bool is_unanswered = has_open_challenge() && context_.now >= change_time_ + challenge_interval;
  return is_unanswered ? RegistrationPermit::at_once : RegistrationPermit::none;
}

// A challenge from before this server's eviction may have been left by the side that has evicted it.
bool SideArbiter::has_open_challenge() const { return revision_ > directory_.get_member_revision(context_.self_id); }

// The members answer heartbeats at the address of the record.
bool SideArbiter::is_separated() const {
  const Member* self = directory_.find_member(context_.self_id);
  return self != nullptr && !self->is_active() && !self->record.has_left() &&
         self->control_address == control_address_ && !membership_.is_member() &&
         !failure_detector_.reaches_half_of_members();
}

// Fewer members cannot end a lease, so they must not keep out the servers that could.
bool SideArbiter::are_over_a_third_members() const {
  const size_t registered_count = std::ranges::count_if(
      directory_.get_members(), [](const auto& entry) { return !entry.second.record.has_left(); });
  return 3 * directory_.get_active_ids().size() > registered_count;
}

bool SideArbiter::has_accepting_member() const {
  return std::ranges::any_of(directory_.get_active_ids(),
                             [this](ServerId id) { return directory_.accepts_bundles(id); });
}

void SideArbiter::commit_challenge(std::optional<std::string> value) {
  is_committing_ = true;
  const std::string key(challenge_key);
  context_.commit_transaction({{{key, revision_}}, {{key, std::move(value)}}},
                              [this](const TransactionResult& /*result*/) { is_committing_ = false; });
}

}  // namespace stackbond
