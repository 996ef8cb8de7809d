#include "tests/ownership/transcript.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/timing.h"
#include "group/messenger.h"
#include "group/partition_cache.h"
#include "ledger/session_secret.h"
#include "server/control_plane.h"
#include "tests/ownership/scripted_site.h"
#include "tests/support/buffered_io.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

constexpr ServerId tested_id{1};
constexpr ShardId only_gateway_id{1};
constexpr Key transcript_group_key{1};

class Arguments {
 public:
  explicit Arguments(std::string_view text) {
    for (const auto word : absl::StrSplit(std::string(text), ' ', absl::SkipEmpty()))
      values.insert(absl::StrSplit(word, '='));
  }

  [[nodiscard]] bool has(const std::string& key) const { return values.contains(key); }
  [[nodiscard]] std::string get_text(const std::string& key, const std::string& fallback) const {
    return has(key) ? values.at(key) : fallback;
  }
  [[nodiscard]] uint32_t get_number(const std::string& key, uint32_t fallback = 0) const {
    return has(key) ? std::stoul(values.at(key)) : fallback;
  }

  std::map<std::string, std::string> values;
};

SocketAddress make_control_address(uint32_t server_id) {
  return {IpAddress::from_ipv4(0x0a000001), static_cast<uint16_t>(server_id)};
}

// Holds the tested server's commits of bundle records until the `commit` command.
class HoldingStore final : public Store {
 public:
  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override {
    if (transaction.writes.empty() || !transaction.writes[0].key.starts_with(bundle_prefix))
      return memory.commit_transaction(std::move(transaction), std::move(handle_result));
    handle_proposal(*transaction.writes[0].value, transaction.writes.size() > 1);
    held_commits.emplace_back(std::move(transaction), std::move(handle_result));
  }
  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override {
    return memory.start_watch(std::move(prefix), std::move(handle_update));
  }
  void cancel_watch(WatchId watch_id) override { memory.cancel_watch(watch_id); }
  [[nodiscard]] bool has_quorum() const override { return is_available; }

  MemoryStore memory;
  bool is_available = true;
  std::function<void(const std::string& value, bool has_notice)> handle_proposal;
  std::vector<std::pair<Transaction, std::function<void(TransactionResult)>>> held_commits;
};

class Transcript {
 public:
  explicit Transcript(const Arguments& configuration)
      : options_{.server_id = tested_id,
                 .name = "tested",
                 .group_key = transcript_group_key,
                 .identity = KeyPair::from_private_key({4}),
                 .control_address = make_control_address(1),
                 .tunnel_address = make_control_address(1),
                 .seed_bid = SeedBid::parse(configuration.get_text("seed", "forward-only")).value(),
                 .max_bundles = 10},
        control_plane_(options_,
                       {sender_, streams_, store_, random_,
                        [this](uint16_t, const WorkerCommand& command) { record_worker_command(command); }},
                       now_) {
    spdlog::set_level(spdlog::level::off);
    store_.handle_proposal = std::bind_front(&Transcript::record_proposal, this);
    ledger::ShardRecord shard;
    shard.set_trunk_address("10.0.1.1:4703");
    store_.memory.write_key(make_shard_key(only_gateway_id), shard.SerializeAsString());
    for (uint32_t id = 2; id <= configuration.get_number("servers", 4); ++id) add_peer(id);
    run_for(2s);
    bundle_id_ = select_bundles(configuration.get_text("coordinators", "1,2"), 1).front();
    site_.emplace(bundle_id_, options_.identity.public_key, random_);
    write_record(Arguments(""));
    run_for({});
  }

  std::string run_command(std::string_view command) {
    using Handler = void (Transcript::*)(const Arguments&);
    static const std::map<std::string_view, Handler> handlers{{"wait", &Transcript::wait},
                                                              {"peer", &Transcript::configure_peer},
                                                              {"evict", &Transcript::evict},
                                                              {"drain", &Transcript::drain},
                                                              {"record", &Transcript::write_record},
                                                              {"others", &Transcript::write_other_records},
                                                              {"commit", &Transcript::apply_commits},
                                                              {"quorum", &Transcript::set_quorum},
                                                              {"worker", &Transcript::control_worker},
                                                              {"join", &Transcript::send_join},
                                                              {"confirm", &Transcript::send_confirmation},
                                                              {"data", &Transcript::send_stale_data},
                                                              {"stall", &Transcript::send_stall_report},
                                                              {"award", &Transcript::send_award},
                                                              {"receive", &Transcript::send_message}};
    const std::string_view verb = command.substr(0, command.find(' '));
    outputs_.clear();
    command_time_ = now_;
    (this->*handlers.at(verb))(Arguments(command.substr(verb.size())));
    run_for({});
    return absl::StrJoin(outputs_, ", ");
  }

 private:
  struct Peer {
    std::unique_ptr<PeerEnvelope> envelope;
    ledger::MemberRecord record;
    control::Bid bid;
    // It answers only heartbeats.
    bool is_silent = false;
  };

  // wait ms=N
  void wait(const Arguments& arguments) { run_for(std::chrono::milliseconds(arguments.get_number("ms"))); }

  // peer id=N [silent] [no_gateway] [FIELD_OF_BID=VALUE...]
  void configure_peer(const Arguments& arguments) {
    const uint32_t id = arguments.get_number("id");
    Peer& peer = peers_.at(id);
    peer.is_silent = arguments.has("silent");
    if (arguments.has("no_gateway")) peer.bid.clear_shard_ids();
    for (const auto& [key, value] : arguments.values) {
      if (key == "id" || value.empty()) continue;
      EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(fmt::format("{}:{}", key, value), &peer.bid));
    }
    if (!arguments.has("seed")) return;
    peer.record.set_seed_bid(arguments.values.at("seed"));
    write_member(id);
  }

  // evict id=N
  void evict(const Arguments& arguments) {
    const std::string key = make_member_key(ServerId(arguments.get_number("id")));
    ledger::MemberRecord record;
    record.ParseFromString(store_.memory.read_key(key).value);
    record.set_is_evicted(true);
    store_.memory.write_key(key, record.SerializeAsString());
  }

  // drain id=N
  void drain(const Arguments& arguments) {
    store_.memory.write_key(make_drain_key(ServerId(arguments.get_number("id"))), "");
  }

  // record [epoch=N] [owner=N] [stall_move]: another process writes the record. From epoch 1 on it has a session.
  void write_record(const Arguments& arguments) {
    ledger::BundleRecord record;
    record.set_public_key(to_byte_string(site_->get_public_key()));
    record.set_ipv4_address(0x64400002);
    record.set_gateway_id(to_underlying(only_gateway_id));
    record.set_epoch(arguments.get_number("epoch"));
    record.set_owner_id(arguments.get_number("owner"));
    record.set_owner_incarnation(get_incarnation(record.owner_id()));
    record.set_is_stall_move(arguments.has("stall_move"));
    if (record.epoch() > 0) {
      const SessionKeys& session = site_->get_session(0);
      record.mutable_session()->set_id(to_underlying(session.id));
      wrap_session_secret(options_.group_key, bundle_id_, session.secret, *record.mutable_session(), random_);
    }
    previous_record_ = store_.memory.read_key(make_bundle_key(bundle_id_));
    store_.memory.write_key(make_bundle_key(bundle_id_), record.SerializeAsString());
  }

  // others coordinators=A,B count=N owner=N: writes the records of further bundles, whose awards are no outputs.
  void write_other_records(const Arguments& arguments) {
    ledger::BundleRecord record;
    record.set_gateway_id(to_underlying(only_gateway_id));
    record.set_owner_id(arguments.get_number("owner"));
    record.set_owner_incarnation(get_incarnation(record.owner_id()));
    for (const BundleId id : select_bundles(arguments.values.at("coordinators"), arguments.get_number("count")))
      store_.memory.write_key(make_bundle_key(id), record.SerializeAsString());
  }

  // commit
  void apply_commits(const Arguments& /*arguments*/) {
    for (auto& [transaction, handle_result] : std::exchange(store_.held_commits, {}))
      store_.memory.commit_transaction(std::move(transaction), std::move(handle_result));
  }

  // quorum [lost]
  void set_quorum(const Arguments& arguments) { store_.is_available = !arguments.has("lost"); }

  // worker claimed|fenced|idle|flushed | worker [trunk=0|1] [late] [unleased] [cpu=PERCENT]
  void control_worker(const Arguments& arguments) {
    if (arguments.has("claimed")) {
      post_event(BundleClaimed{bundle_id_, installed_epoch_, seal_announcement({.bundle_id = bundle_id_}, {})});
    }
    if (arguments.has("fenced")) post_event(BundleFenced{bundle_id_, installed_epoch_});
    if (arguments.has("removed_idle")) post_event(BundleFenced{bundle_id_, installed_epoch_, /*is_idle=*/true});
    if (arguments.has("idle")) post_event(BundleIdle{bundle_id_, installed_epoch_});
    if (arguments.has("flushed")) post_event(BundleFlushed{bundle_id_, installed_epoch_, {1}});
    if (arguments.has("trunk")) status_.reachable_shards.assign(arguments.get_number("trunk"), only_gateway_id);
    if (arguments.has("unleased")) status_.unleased_shards = {only_gateway_id};
    if (arguments.has("late")) status_.late_shards = {only_gateway_id};
    if (arguments.has("cpu")) status_.load.busy_share = arguments.get_number("cpu") / 100.0;
    status_.load.is_overloaded = status_.load.busy_share >= ThreadLoadMeter::min_overload_busy_share;
  }

  // Each of these four takes [ingress=N], by default 4, [overdue], and [count=N] for copies without a poll between.
  // join [agent=N] [resume]
  void send_join(const Arguments& arguments) {
    const SessionId previous_id = arguments.has("resume") ? site_->get_session(0).id : SessionId{};
    send_request(arguments, site_->make_join(static_cast<int>(arguments.get_number("agent", 1)), previous_id));
  }

  // confirm [agent=N]
  void send_confirmation(const Arguments& arguments) {
    const SessionKeys& session = site_->get_session(static_cast<int>(arguments.get_number("agent", 1)));
    send_request(arguments, make_confirmation(session, bundle_id_, tested_id, 0));
  }

  // data
  void send_stale_data(const Arguments& arguments) {
    send_request(arguments, make_datagram({.bundle_id = bundle_id_}, Bytes(announcement_size - channel_header_size)));
  }

  // stall epoch=N [ms=DURATION] [forged]
  void send_stall_report(const Arguments& arguments) {
    const ChannelHeader header{.bundle_id = bundle_id_, .epoch = Epoch{arguments.get_number("epoch")}};
    const Key secret = arguments.has("forged") ? Key{} : site_->get_session(0).secret;
    send_request(arguments, site_->make_stall_report(header, arguments.get_number("ms"), secret));
  }

  // award [join] [stall] [planned] [stale]: server 2 awards the current record, or with `stale` the one before it.
  void send_award(const Arguments& arguments) {
    const KeyValue entry = arguments.has("stale") ? previous_record_ : store_.memory.read_key(previous_record_.key);
    ledger::BundleRecord record;
    record.ParseFromString(entry.value);
    control::Message message;
    control::Award& award = *message.mutable_award();
    award.set_bundle_id(to_underlying(bundle_id_));
    award.set_record(entry.value);
    award.set_revision(entry.revision);
    award.set_incarnation(get_incarnation(1));
    award.set_previous_owner_revision(store_.memory.read_key(make_member_key(ServerId(record.owner_id()))).revision);
    award.set_is_stall(arguments.has("stall"));
    if (arguments.has("planned")) award.set_handover("handover");
    if (arguments.has("join")) *award.mutable_request() = make_request(arguments, site_->make_join(1, {}));
    deliver_message(2, message);
  }

  // receive from=N accepted|declined | receive from=N stalled|replaced epoch=N
  void send_message(const Arguments& arguments) {
    control::Message message;
    if (arguments.has("epoch")) {
      control::BundleEpoch& body =
          arguments.has("stalled") ? *message.mutable_bundle_stalled() : *message.mutable_owner_replaced();
      body.set_bundle_id(to_underlying(bundle_id_));
      body.set_epoch(arguments.get_number("epoch"));
    } else {
      message.mutable_award_response()->set_bundle_id(to_underlying(bundle_id_));
      message.mutable_award_response()->set_is_accepted(arguments.has("accepted"));
    }
    deliver_message(arguments.get_number("from"), message);
  }

  void add_peer(uint32_t id) {
    Peer& peer = peers_[id];
    peer.envelope =
        std::make_unique<PeerEnvelope>(options_.group_key, PeerThread{ServerId(id), control_thread_index}, random_);
    peer.record.set_incarnation(id);
    peer.record.set_control_address(make_control_address(id).to_string());
    peer.record.set_tunnel_address(peer.record.control_address());
    peer.record.set_worker_count(1);
    peer.bid.set_incarnation(id);
    peer.bid.set_seed(50);
    peer.bid.set_max_bundles(1000);
    peer.bid.set_max_new_bundles(900);
    // Server 2 has the most headroom, then server 3, and so on.
    peer.bid.set_bundle_count(std::min(50 * id, 800U));
    peer.bid.add_shard_ids(to_underlying(only_gateway_id));
    write_member(id);
  }

  void write_member(uint32_t id) {
    store_.memory.write_key(make_member_key(ServerId(id)), peers_.at(id).record.SerializeAsString());
  }

  uint64_t get_incarnation(uint32_t server_id) {
    ledger::MemberRecord record;
    record.ParseFromString(store_.memory.read_key(make_member_key(ServerId(server_id))).value);
    return record.incarnation();
  }

  // Returns the first `count` bundles after the tested one whose ranked coordinators start with `prefix`.
  std::vector<BundleId> select_bundles(const std::string& prefix, size_t count) {
    MemoryStore members;
    members.write_key(make_member_key(tested_id), store_.memory.read_key(make_member_key(tested_id)).value);
    for (const auto& [id, peer] : peers_)
      members.write_key(make_member_key(ServerId(id)), peer.record.SerializeAsString());
    ControlContext context(no_server, members, random_, now_);
    const Directory directory(context);
    members.run_callbacks();
    context.run_store_callbacks();
    PartitionCache cache(context, directory, {});
    cache.handle_directory_change();
    std::vector<BundleId> bundle_ids;
    for (uint32_t id = to_underlying(bundle_id_) + 1; bundle_ids.size() < count; ++id) {
      const auto [first_id, second_id] = cache.get_coordinators(BundleId{id});
      if (fmt::format("{},{},", to_underlying(first_id), to_underlying(second_id)).starts_with(prefix + ","))
        bundle_ids.push_back(BundleId{id});
    }
    return bundle_ids;
  }

  static control::SiteRequest make_request(const Arguments& arguments, const Bytes& datagram) {
    control::SiteRequest request;
    request.set_ingress_id(arguments.get_number("ingress", 4));
    request.set_path(to_byte_string(encode_to_bytes(DatagramPath{make_control_address(1), make_control_address(1)})));
    request.set_datagram(to_byte_string(datagram));
    request.set_hop_count(1);
    request.set_is_overdue(arguments.has("overdue"));
    return request;
  }

  void send_request(const Arguments& arguments, const Bytes& datagram) {
    control::Message message;
    *message.mutable_site_request() = make_request(arguments, datagram);
    for (uint32_t count = arguments.get_number("count", 1); count > 0; --count)
      deliver_message(message.site_request().ingress_id(), message);
  }

  void deliver_message(uint32_t sender_id, const control::Message& message) {
    control::Batch batch;
    *batch.add_messages() = message;
    const std::string payload = batch.SerializeAsString();
    Bytes datagram(payload.size() + peer_envelope_overhead);
    peers_.at(sender_id).envelope->seal({tested_id, control_thread_index}, view_bytes(payload), datagram);
    control_plane_.handle_control_datagram(datagram, now_);
  }

  void post_event(WorkerEvent event) { control_plane_.handle_worker_event(0, std::move(event), now_); }

  // Messages, and all ledger operations but held commits, take no time.
  void run_for(Duration duration) {
    constexpr int max_exchange_count = 6;
    for (const TimePoint end_time = now_ + duration;; now_ += 1ms) {
      if (now_ >= next_status_time_) {
        next_status_time_ = now_ + timing::heartbeat_interval;
        post_event(status_);
      }
      for (int count = 0; count < max_exchange_count; ++count) {
        store_.memory.run_callbacks();
        control_plane_.poll(now_);
        for (const auto& [path, datagram] : sender_.take_datagrams()) handle_datagram(path.remote.port, datagram);
      }
      if (now_ >= end_time) return;
    }
  }

  void handle_datagram(uint32_t peer_id, const Bytes& datagram) {
    const ByteView payload = std::get<PeerEnvelope::Message>(peers_.at(peer_id).envelope->open(datagram)).payload;
    control::Batch batch;
    ASSERT_TRUE(batch.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
    for (const control::Message& message : batch.messages()) {
      if (message.has_relayed()) {
        const control::Relayed& relayed = message.relayed();
        add_output(fmt::format("{}->{} relayed", describe_message(relayed.message()), relayed.destination_id()));
      } else if (const std::string description = describe_message(message); !description.empty()) {
        add_output(fmt::format("{}->{}", description, peer_id));
      }
      answer_message(peer_id, message);
    }
  }

  void answer_message(uint32_t peer_id, const control::Message& message) {
    const Peer& peer = peers_.at(peer_id);
    control::Message answer;
    if (message.has_heartbeat_request()) {
      control::HeartbeatResponse& response = *answer.mutable_heartbeat_response();
      response.set_request_send_time(message.heartbeat_request().send_time());
      response.set_incarnation(peer_id);
      response.set_is_overloaded(peer.bid.is_overloaded());
      *response.mutable_shard_ids() = peer.bid.shard_ids();
    } else if (message.has_bid_request() && !peer.is_silent) {
      *answer.mutable_bid() = peer.bid;
      answer.mutable_bid()->set_round(message.bid_request().round());
    } else if (message.has_site_request() && !peer.is_silent) {
      answer.mutable_site_request_ack();
    } else {
      return;
    }
    deliver_message(peer_id, answer);
  }

  std::string describe_message(const control::Message& message) {
    if (message.has_award()) {
      const control::Award& award = message.award();
      if (BundleId{award.bundle_id()} != bundle_id_) return "";
      return award.is_stall() ? "stall_award" : award.handover().empty() ? "award" : "planned_award";
    }
    if (message.has_award_response()) return message.award_response().is_accepted() ? "accept" : "decline";
    if (message.has_site_request()) return "request";
    if (message.has_site_reply()) return site_->handle_reply(view_bytes(message.site_reply().datagram()));
    if (message.has_bundle_stalled()) return "stalled";
    return message.has_owner_replaced() ? "replaced" : "";
  }

  void record_proposal(const std::string& value, bool has_notice) {
    ledger::BundleRecord record;
    record.ParseFromString(value);
    add_output(fmt::format("propose epoch={} owner={}{}{}{}", record.epoch(), record.owner_id(),
                           record.pending_sessions().empty() ? "" : " pending", record.is_resigned() ? " resigned" : "",
                           has_notice ? "" : " no_notice"));
  }

  void record_worker_command(const WorkerCommand& command) {
    if (const auto* installation = std::get_if<InstallBundle>(&command)) {
      installed_epoch_ = installation->epoch;
      add_output(fmt::format("install epoch={}{}", to_underlying(installed_epoch_),
                             installation->handover.empty() ? "" : " handover"));
    } else if (const auto* move = std::get_if<MoveBundle>(&command)) {
      add_output(move->is_cancelled ? "cancel_flush" : "flush");
    } else if (const auto* removal = std::get_if<RemoveBundle>(&command)) {
      add_output(removal->requires_idle ? "remove_if_idle" : "remove");
    }
  }

  void add_output(const std::string& text) {
    outputs_.push_back(now_ == command_time_ ? text : fmt::format("+{} {}", (now_ - command_time_) / 1ms, text));
  }

  TimePoint now_{100s};
  SeededRandom random_{1};
  ServerOptions options_;
  HoldingStore store_;
  BufferedDatagrams sender_;
  BufferedStreams streams_;
  ControlPlane control_plane_;
  std::map<uint32_t, Peer> peers_;
  WorkerStatus status_{.reachable_shards = {only_gateway_id}};
  TimePoint next_status_time_;
  BundleId bundle_id_{};
  std::optional<ScriptedSite> site_;
  // The ledger's record before the latest `record` command.
  KeyValue previous_record_;
  Epoch installed_epoch_{};
  TimePoint command_time_;
  std::vector<std::string> outputs_;
};

}  // namespace

void expect_transcript(std::string_view configuration, const std::vector<TranscriptStep>& steps) {
  Transcript transcript{Arguments(configuration)};
  std::string history;
  for (const TranscriptStep& step : steps) {
    history += "\n  " + step.command;
    ASSERT_EQ(transcript.run_command(step.command), step.expected_outputs) << "after these commands:" << history;
  }
}

}  // namespace stackbond
