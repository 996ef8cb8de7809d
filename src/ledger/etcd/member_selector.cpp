#include "ledger/etcd/member_selector.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "ledger/etcd/alignment.h"
#include "ledger/etcd/channel_factory.h"
#include "ledger/keys.h"

namespace stackbond::etcd {
namespace {

// A local probe is answered by the member alone, and fails if it has no leader. A leader steps down within an election
// timeout of losing its quorum, so a local probe also shows that there is one.
// A linearizable probe shows that the member applies the leader's log. It costs far more: etcd 3.4 copies its write
// buffer for each read.
constexpr Duration linearizable_probe_interval = 3s;
// After this long without an answer, the other members are probed too.
constexpr Duration suspicion_delay = 100ms;
// After another member's answer, the selected one has this long, plus twice that answer's latency, to answer as well.
constexpr Duration takeover_delay = 40ms;
// After this long the connection is replaced: TCP's retransmission backoff would outlast the end of a partition.
constexpr Duration probe_timeout = 1s;
constexpr Duration connect_timeout = probe_timeout + 500ms;
constexpr Duration quorum_timeout = 1s;

template <typename Handler>
CallHandle start_linearizable_read(RpcLoop& loop, const Channel& channel, Handler handle_response) {
  etcdserverpb::RangeRequest request;
  request.set_key(std::string(ledger_prefix));
  return loop.start_call<etcdserverpb::RangeResponse>(channel, "/etcdserverpb.KV/Range", request, handle_response);
}

TimePoint compute_takeover_time(TimePoint request_time, TimePoint response_time) {
  return response_time + takeover_delay + 2 * (response_time - request_time);
}

}  // namespace

MemberSelector::MemberSelector(RpcLoop& loop, const EtcdOptions& options, ErrorHandler handle_error)
    : loop_(loop),
      credentials_(load_credentials(options)),
      handle_error_(std::move(handle_error)),
      probe_interval_(options.probe_interval) {
  if (options.endpoints.empty()) throw std::runtime_error("the ledger needs at least one endpoint");
  for (const std::string& endpoint : options.endpoints) {
    members_.push_back({.endpoint = endpoint, .channel = create_member_channel(endpoint)});
  }
  selected_index_ = random_() % members_.size();
}

TimePoint MemberSelector::poll(TimePoint now) {
  TimePoint deadline = is_healthy_ ? poll_selected_member(now) : poll_all_members(now);
  if (is_healthy_) deadline = std::min(deadline, poll_reads(now));
  return has_quorum(now) ? std::min(deadline, last_quorum_time_ + quorum_timeout) : deadline;
}

bool MemberSelector::has_quorum(TimePoint now) const { return now < last_quorum_time_ + quorum_timeout; }

void MemberSelector::report_success(const etcdserverpb::ResponseHeader& header) {
  record_response(header, true);
  next_probe_time_ = last_quorum_time_ + probe_interval_;
}

void MemberSelector::report_failure(const grpc::Status& status) {
  handle_member_failure(selected_index_, status.error_message());
}

TimePoint MemberSelector::poll_selected_member(TimePoint now) {
  const Member& member = members_[selected_index_];
  if (!member.probe) {
    const TimePoint probe_time = needs_leader_check_ ? now : next_probe_time_;
    if (now < probe_time) return probe_time;
    const bool is_linearizable = now >= last_linearizable_time_ + linearizable_probe_interval;
    start_probe(selected_index_, is_linearizable, now);
    if (!is_linearizable && !member.read && members_.size() > 1 && now >= last_watch_event_time_ + suspicion_delay) {
      start_read(selected_index_, now);
      comparison_time_ = now + suspicion_delay;
      read_expiry_time_ = now + probe_timeout;
    }
    needs_leader_check_ = false;
  }
  if (now < member.probe_start_time + suspicion_delay) return member.probe_start_time + suspicion_delay;
  is_healthy_ = false;
  return now;
}

TimePoint MemberSelector::poll_all_members(TimePoint now) {
  TimePoint deadline = no_deadline;
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    if (now >= member.takeover_time) {
      select_member(choose_replacement());
      return now;
    }
    if (member.probe && now >= member.probe_start_time + probe_timeout) {
      member.probe.reset();
      member.is_connect_hanging = member.channel->GetState(false) != GRPC_CHANNEL_READY;
      if (!member.is_connect_hanging) member.channel = create_member_channel(member.endpoint);
      handle_member_failure(index, fmt::format("no response within {} ms", to_milliseconds(probe_timeout)));
    }
    const bool has_answered = member.takeover_time != no_deadline;
    if (!has_answered && !member.probe && now >= member.backoff.get_retry_time()) {
      reconnect_failed_channel(member);
      start_probe(index, true, now);
    }
    deadline = std::min(deadline, has_answered   ? member.takeover_time
                                  : member.probe ? member.probe_start_time + probe_timeout
                                                 : member.backoff.get_retry_time());
  }
  return deadline;
}

TimePoint MemberSelector::poll_reads(TimePoint now) {
  if (now >= read_expiry_time_) cancel_reads();
  if (now >= comparison_time_) {
    comparison_time_ = no_deadline;
    for (size_t index = 0; index < members_.size(); ++index) {
      if (index == selected_index_) continue;
      reconnect_failed_channel(members_[index]);
      start_read(index, now);
    }
  }
  const TimePoint takeover_time = std::ranges::min_element(members_, {}, &Member::takeover_time)->takeover_time;
  if (now < takeover_time) return std::min({takeover_time, comparison_time_, read_expiry_time_});
  select_member(choose_replacement());
  return now;
}

// gRPC's own reconnection waits for a time of the wall clock, which may have been set back.
void MemberSelector::reconnect_failed_channel(Member& member) {
  if (member.channel->GetState(false) != GRPC_CHANNEL_TRANSIENT_FAILURE) return;
  if (member.is_connect_hanging) {
    grpc::experimental::ChannelResetConnectionBackoff(member.channel.get());
  } else {
    member.channel = create_member_channel(member.endpoint);
  }
}

// A hanging attempt outlasts its probe, so a channel that fails a probe has no attempt in progress.
Channel MemberSelector::create_member_channel(const std::string& endpoint) const {
  return create_channel(endpoint, credentials_, connect_timeout);
}

void MemberSelector::start_probe(size_t index, bool is_linearizable, TimePoint now) {
  const auto handle_response = [this, index, is_linearizable](const grpc::Status& status, const auto& response) {
    handle_probe_response(index, is_linearizable, status, response.header());
  };
  Member& member = members_[index];
  member.probe_start_time = now;
  if (is_linearizable) {
    member.probe = start_linearizable_read(loop_, member.channel, handle_response);
  } else {
    member.probe = loop_.start_call<etcdserverpb::MemberListResponse>(
        member.channel, "/etcdserverpb.Cluster/MemberList", etcdserverpb::MemberListRequest(), handle_response);
  }
}

void MemberSelector::handle_probe_response(size_t index, bool is_linearizable, const grpc::Status& status,
                                           const etcdserverpb::ResponseHeader& header) {
  const TimePoint now = read_monotonic_clock();
  Member& member = members_[index];
  member.probe.reset();
  if (!status.ok()) return handle_member_failure(index, status.error_message());
  if (cluster_id_ == 0) cluster_id_ = header.cluster_id();
  if (header.cluster_id() != cluster_id_) {
    is_cluster_replaced_ = true;
    return handle_member_failure(index, "the member belongs to another etcd cluster");
  }
  const bool had_failed = member.backoff.has_failed();
  member.backoff.record_success();
  record_response(header, is_linearizable);
  if (index != selected_index_) {
    member.takeover_time = compute_takeover_time(member.probe_start_time, now);
    return;
  }
  next_probe_time_ = now + get_time_until_multiple(probe_interval_);
  // A local probe that was merely late clears the suspicion. After a failure, the next probe is linearizable.
  if (!is_healthy_ && (is_linearizable || !had_failed)) select_member(index);
}

void MemberSelector::start_read(size_t index, TimePoint now) {
  const auto handle_response = [this, index, now](const grpc::Status& status, const auto& response) {
    if (!is_healthy_) return;
    const bool is_success = status.ok() && response.header().cluster_id() == cluster_id_;
    if (is_success) record_response(response.header(), /*is_linearizable=*/true);
    if (index == selected_index_) return cancel_reads();
    if (is_success) members_[index].takeover_time = compute_takeover_time(now, read_monotonic_clock());
  };
  members_[index].read = start_linearizable_read(loop_, members_[index].channel, handle_response);
}

void MemberSelector::cancel_reads() {
  for (Member& member : members_) {
    member.read.reset();
    member.takeover_time = no_deadline;
  }
  comparison_time_ = read_expiry_time_ = no_deadline;
}

void MemberSelector::handle_member_failure(size_t index, const std::string& cause) {
  members_[index].backoff.record_failure(read_monotonic_clock());
  if (index == selected_index_) {
    is_healthy_ = false;
    has_selected_member_failed_ = true;
  }
  handle_error_(fmt::format("{}: {}", members_[index].endpoint, cause));
}

void MemberSelector::record_response(const etcdserverpb::ResponseHeader& header, bool is_linearizable) {
  last_quorum_time_ = read_monotonic_clock();
  term_ = header.raft_term();
  if (!is_linearizable) return;
  last_linearizable_time_ = last_quorum_time_;
  revision_ = header.revision();
}

// The first member to answer is usually the leader. A random choice among all that answered spreads the clients.
size_t MemberSelector::choose_replacement() {
  std::vector<size_t> candidates;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].takeover_time != no_deadline) candidates.push_back(index);
  }
  return candidates[random_() % candidates.size()];
}

void MemberSelector::select_member(size_t index) {
  if (channel_ && index != selected_index_) {
    spdlog::info("ledger member {} does not answer; using {}", members_[selected_index_].endpoint,
                 members_[index].endpoint);
  }
  for (Member& member : members_) {
    member.probe.reset();
    member.backoff = {};
    member.is_connect_hanging = false;
  }
  cancel_reads();
  selected_index_ = index;
  channel_ = members_[index].channel;
  next_probe_time_ = read_monotonic_clock() + probe_interval_;
  is_healthy_ = true;
  has_selected_member_failed_ = false;
}

}  // namespace stackbond::etcd
