#include "server/request_router.h"

#include "ledger/subscriber_record.h"
#include "server/session_admission.h"

namespace stackbond {
namespace {

// The longest useful route: ingress, previous owner, both coordinators, owner.
constexpr uint32_t max_hop_count = 4;
constexpr Duration acknowledgement_timeout = timing::heartbeat_interval;
// An acknowledgement waits this long for another message to the same server, whose datagram it then shares.
constexpr Duration max_acknowledgement_delay = acknowledgement_timeout / 5;
// Only a thread that is behind reads this many between two polls. Its orphans search until it has served their claims,
// which would wait behind the requests, and so would its heartbeats.
constexpr size_t max_search_requests_per_poll = 512;

bool is_search_request(const SiteRequest& request) {
  return request.header.type == DatagramType::data || request.is_stall_report();
}

}  // namespace

std::optional<SiteRequest> parse_site_request(control::SiteRequest message) {
  const auto parsed = parse_channel_header(view_bytes(message.datagram()));
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr) return std::nullopt;
  const bool is_join = header->type == DatagramType::join_request;
  constexpr std::array other_types{DatagramType::confirmation, DatagramType::stall_report, DatagramType::data};
  if (!is_join && std::ranges::count(other_types, header->type) == 0) return std::nullopt;
  if (message.datagram().size() != (is_join ? join_request_size : announcement_size)) return std::nullopt;
  return SiteRequest{std::move(message), *header};
}

void RequestRouter::handle_peer_request(ServerId sender, const control::SiteRequest& message) {
  if (!message.skips_acknowledgement())
    acknowledgement_deadlines_.try_emplace(sender, context_.now + max_acknowledgement_delay);
  const auto request = parse_site_request(message);
  if (!request) {
    ++context_.drops[DropReason::malformed];
  } else if (is_search_request(*request) && ++search_request_count_ > max_search_requests_per_poll) {
    ++context_.drops[DropReason::overload];
  } else {
    route_request(*request);
  }
}

void RequestRouter::route_request(const SiteRequest& request) {
  if (is_served_here(request)) return ownership_.serve_request(request);
  if (ServerId(request.message.recorded_owner_id()) == context_.self_id)
    ownership_.repair_record(request.header.bundle_id);
  const ServerId named_id = request.header.owner;
  const Member* named_owner = directory_.find_member(named_id);
  const bool is_handshake = request.is_join() || request.header.type == DatagramType::confirmation;
  if (!is_handshake || request.message.hop_count() > 0 || named_id == context_.self_id || named_owner == nullptr ||
      !named_owner->is_active()) {
    return route_to_coordinators(request);
  }
  forward_request(named_id, request);
  if (is_responsive(named_id)) return;
  SiteRequest overdue = request;
  overdue.message.set_is_overdue(true);
  route_to_coordinators(overdue);
}

// A stall report about this server's own epoch is for the coordinator. One about an earlier epoch needs an
// announcement.
bool RequestRouter::is_served_here(const SiteRequest& request) const {
  const BundleLifecycle* bundle = ownership_.find_bundle(request.header.bundle_id);
  if (bundle == nullptr || !request.is_stall_report()) return bundle != nullptr;
  // Without a quorum the commit of an award waits, and the site needs a refusal meanwhile.
  if (bundle->is_in_state<BundleLifecycle::Awarded>()) return context_.has_quorum();
  return request.header.epoch < bundle->get_installed_epoch();
}

void RequestRouter::route_to_coordinators(const SiteRequest& request) {
  const BundleId bundle_id = request.header.bundle_id;
  const auto [first_id, second_id] = cache_.get_coordinators(bundle_id);
  const bool is_fallback = request.message.is_fallback();
  // The fault of a stalled owner may affect its auctions too.
  const bool is_first_stalled = request.is_stall_report() && request.header.owner == first_id;
  if (first_id == context_.self_id) {
    if (cache_.is_loaded(bundle_id)) coordinate_request(request);
    // Without a quorum this server's records may be stale.
    if (!is_fallback && (!cache_.is_loaded(bundle_id) || !context_.has_quorum() || is_first_stalled))
      forward_request(second_id, request, true);
    return;
  }
  if (!is_fallback) {
    const ServerId preferred_id = is_first_stalled && second_id != no_server ? second_id : first_id;
    if (is_responsive(preferred_id) && preferred_id != context_.self_id) {
      forward_request(preferred_id, request, /*is_fallback=*/preferred_id != first_id);
      if (unacknowledged_since_.contains(preferred_id)) unacknowledged_requests_.try_emplace(preferred_id, request);
      return;
    }
    if (preferred_id != context_.self_id) forward_request(first_id, request);
  }
  if (second_id != context_.self_id) {
    if (!is_fallback) forward_request(second_id, request, true);
  } else if (cache_.is_loaded(bundle_id)) {
    coordinate_request(request);
  } else if (is_first_stalled) {
    forward_request(first_id, request, true);
  }
}

void RequestRouter::coordinate_request(const SiteRequest& request) {
  const VersionedRecord* versioned = cache_.find_record(request.header.bundle_id);
  const bool has_owner = versioned != nullptr && directory_.has_active_owner(versioned->record);
  const bool is_orphan = versioned != nullptr && directory_.is_orphan(versioned->record);
  if ((has_owner || is_orphan) && request.is_stall_report() && request.header.epoch == Epoch{versioned->record.epoch()})
    return coordinate_stall_report(request, versioned->record);
  if (has_owner) {
    forward_to_owner(static_cast<ServerId>(versioned->record.owner_id()), request);
  } else if (request.is_join()) {
    if (!authorize_join(request, versioned)) return;
    SiteRequest authenticated = request;
    handshaker_.attach_handshake_state(authenticated);
    authenticated.is_resumption = is_resumption(handshaker_, request.header.bundle_id, versioned->record,
                                                *handshaker_.authenticate_join(request));
    coordinator_.handle_request(authenticated);
  } else if (is_orphan) {
    coordinator_.handle_request(request);
  } else {
    ++context_.drops[DropReason::unknown_bundle];
  }
}

void RequestRouter::coordinate_stall_report(const SiteRequest& request, const ledger::BundleRecord& record) {
  const auto known_reason = context_.has_quorum() ? std::nullopt : std::optional(RefusalReason::no_quorum);
  const std::optional<Duration> duration = handshaker_.answer_stall_report(request, record.session(), known_reason);
  if (!duration) return;
  if (*duration >= timing::min_reported_stall + context_.overload_extension) {
    coordinator_.handle_site_stall(request);
  } else if (directory_.is_orphan(record)) {
    coordinator_.handle_request(request);
  }
}

void RequestRouter::forward_to_owner(ServerId owner_id, SiteRequest request) {
  // The site has not learned of the current epoch although its datagrams should have told the owner.
  if (request.is_stall_report()) request.message.set_is_overdue(true);
  request.message.set_recorded_owner_id(to_underlying(owner_id));
  forward_request(owner_id, request);
  if (is_responsive(owner_id) || request.message.hop_count() >= max_hop_count) return;
  request.message.set_hop_count(request.message.hop_count() + 1);
  *messenger_.add_relayed_message(owner_id).mutable_site_request() = std::move(request.message);
}

void RequestRouter::refuse_request(const SiteRequest& request, RefusalReason reason) {
  if (request.is_join()) return handshaker_.refuse_join(request, reason);
  const VersionedRecord* versioned = cache_.find_record(request.header.bundle_id);
  if (request.is_stall_report() && versioned != nullptr)
    handshaker_.answer_stall_report(request, versioned->record.session(), reason);
}

bool RequestRouter::authorize_join(const SiteRequest& request, const VersionedRecord* versioned) {
  const auto identity = handshaker_.authenticate_join(request);
  if (!identity) return false;
  std::optional<RefusalReason> reason;
  // Channels repeat the request of their session, whose key a rotation may have replaced since.
  if (versioned == nullptr || (!identity->matches_record(versioned->record) &&
                               find_session(versioned->record, get_request_id(request.get_datagram())) == nullptr)) {
    reason = RefusalReason::unknown_subscriber;
  } else if (versioned->record.is_removed()) {
    reason = RefusalReason::removed_subscriber;
  } else if (versioned->record.is_suspended()) {
    reason = RefusalReason::suspended_subscriber;
  } else if (get_addresses(versioned->record) == SubscriberAddresses{}) {
    reason = RefusalReason::no_address;
  } else if (is_retired(versioned->record, get_request_id(request.get_datagram()))) {
    ++context_.drops[DropReason::replayed];
    return false;
  }
  if (reason) handshaker_.refuse_join(request, *reason);
  return !reason;
}

void RequestRouter::forward_request(ServerId destination, const SiteRequest& request, bool is_fallback) {
  if (destination == no_server) return;
  if (request.message.hop_count() >= max_hop_count) {
    ++context_.drops[DropReason::hop_limit];
    return;
  }
  // The site repeats its request, and the ingress server refuses a join that stays without an answer.
  if (request.message.hop_count() == 0 && destination != context_.self_id &&
      !congestion_.draw_admission(context_.random)) {
    ++context_.drops[DropReason::overload];
    return;
  }
  control::SiteRequest& message = *messenger_.add_message(destination).mutable_site_request() = request.message;
  message.set_hop_count(message.hop_count() + 1);
  message.set_is_fallback(message.is_fallback() || is_fallback);
  // Only an acknowledgement ends a suspicion.
  if (!is_responsive(destination)) message.clear_skips_acknowledgement();
  if (!message.skips_acknowledgement()) unacknowledged_since_.try_emplace(destination, context_.now);
}

void RequestRouter::handle_acknowledgement(ServerId sender) {
  unacknowledged_since_.erase(sender);
  unacknowledged_requests_.erase(sender);
}

TimePoint RequestRouter::reroute_requests() {
  std::vector<SiteRequest> requests;
  std::erase_if(unacknowledged_requests_, [&](const auto& entry) {
    if (!is_responsive(entry.first)) requests.push_back(entry.second);
    return !is_responsive(entry.first);
  });
  for (const SiteRequest& request : requests) route_to_coordinators(request);
  TimePoint deadline = no_deadline;
  for (const auto& [server_id, request] : unacknowledged_requests_)
    deadline = std::min(deadline, unacknowledged_since_.at(server_id) + acknowledgement_timeout);
  return deadline;
}

TimePoint RequestRouter::send_acknowledgements() {
  TimePoint next_deadline = no_deadline;
  std::erase_if(acknowledgement_deadlines_, [&](const auto& entry) {
    const auto [sender, deadline] = entry;
    if (context_.now < deadline && !messenger_.has_messages(sender)) {
      next_deadline = std::min(next_deadline, deadline);
      return false;
    }
    messenger_.add_message(sender).mutable_site_request_ack();
    return true;
  });
  return next_deadline;
}

bool RequestRouter::is_responsive(ServerId server_id) const {
  const auto entry = unacknowledged_since_.find(server_id);
  return entry == unacknowledged_since_.end() || context_.now - entry->second < acknowledgement_timeout;
}

}  // namespace stackbond
