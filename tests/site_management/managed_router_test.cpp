// Drives an agent and its SiteController against two servers, through random profiles, data caps, line failures,
// reboots and suspensions. The model knows only what the site was sent, and which profile it has reported as applied.

#include <gmock/gmock.h>

#include "agent/daemon/controller_files.h"
#include "ledger/keys.h"
#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

// agent.toml has the first two.
constexpr size_t line_count = 4;
constexpr size_t local_line_count = 2;
constexpr uint64_t line_quota_bytes = 1'000'000'000;
// A trial, the three steps of a search, a repeated trial, and the dials after each.
constexpr Duration service_timeout = profile_trial_timeout + 5 * search_step_duration;

// What a profile says about one interface.
enum class LineSetting : uint8_t { absent, enabled, disabled, capped, gateway_1, gateway_2 };

struct ModelProfile {
  [[nodiscard]] bool enables_line(size_t index) const {
    return lines[index] == LineSetting::absent ? index < local_line_count : lines[index] != LineSetting::disabled;
  }

  [[nodiscard]] std::string format_text() const {
    constexpr std::array keys{
        "", "", "enabled = false", "quota_gb = 1\nover_quota = 'off'", "gateway = '0.0.0.1'", "gateway = '0.0.0.2'"};
    std::string text;
    for (size_t index = 0; index < line_count; ++index) {
      if (lines[index] != LineSetting::absent)
        text += fmt::format("[[channels]]\ninterface = 'wan{}'\n{}\n", index, keys.at(to_underlying(lines[index])));
    }
    return text;
  }

  std::array<LineSetting, line_count> lines{};
};

struct ModelLine {
  bool is_up = true;
  // The last byte of the modem's address, which is also the gateway of the interface's default route.
  uint8_t gateway = 1;
  uint64_t counted_bytes = 0;
  // When the line has used up its cap.
  TimePoint cap_time = no_deadline;
  // Since when the model expects it to give service.
  TimePoint permission_time = no_deadline;
};

void edit_bundle_record(MemoryStore& store, const std::function<void(ledger::BundleRecord&)>& edit) {
  ledger::BundleRecord record;
  ASSERT_TRUE(record.ParseFromString(store.read_key(make_bundle_key(WiredGroup::bundle_id)).value));
  edit(record);
  record.set_has_unapplied_change(record.owner_id() != 0);
  store.write_key(make_bundle_key(WiredGroup::bundle_id), record.SerializeAsString());
}

class ManagedRouter final : private WiredGroup, private SiteHost {
 public:
  explicit ManagedRouter(uint64_t seed) : choices_(seed) { reboot_router(); }

  void apply_random_event() {
    const size_t line_index = draw_index(line_count);
    ModelLine& line = lines_[line_index];
    const size_t kind = draw_index(16);
    if (kind < 5) {
      assign_random_profile();
    } else if (kind < 10) {
      line.is_up = !line.is_up;
    } else if (kind == 10) {
      line.gateway = 3 - line.gateway;
    } else if (kind < 13) {
      use_up_caps();
    } else if (kind < 15) {
      reboot_router();
    } else {
      is_suspended_ = !is_suspended_;
      edit_bundle_record(store_, [this](ledger::BundleRecord& record) { record.set_is_suspended(is_suspended_); });
    }
    log_ += fmt::format("{:.1f} s: event {}, wan{} is_up={} gateway={}; is_suspended={}\n",
                        to_seconds(now_ - TimePoint()), kind, line_index, line.is_up, line.gateway, is_suspended_);
    // The short pauses let the next event meet a trial.
    constexpr std::array<Duration, 6> pauses{0ms, 40ms, 80ms, 5s, 65s, service_timeout + 5s};
    run_steps(pauses.at(draw_index(pauses.size())));
  }

  // Returns the version that is in effect after `duration`.
  uint32_t offer_version(uint32_t version, Duration duration) {
    assign_profile({}, version);
    run_steps(duration);
    return controller_->get_profiles().get_profile().version;
  }

  [[nodiscard]] const std::string& get_log() const { return log_; }

 private:
  size_t draw_index(size_t count) { return choices_.generate_uint64() % count; }

  void assign_random_profile() {
    ModelProfile profile;
    do {
      for (LineSetting& setting : profile.lines)
        setting = draw_index(3) == 0 ? LineSetting::absent : static_cast<LineSetting>(draw_index(6));
    } while (!profile.enables_line(0) && !profile.enables_line(1) && !profile.enables_line(2));
    assign_profile(profile, static_cast<uint32_t>(profiles_.size()));
  }

  void assign_profile(const ModelProfile& profile, uint32_t version) {
    ledger::ProfileRecord record;
    record.set_version(version);
    record.set_text(profile.format_text());
    profiles_[SiteProfile{"rural", record.version(), record.text()}.compute_id()] = profile;
    store_.write_key(std::string(profile_prefix) + "rural", record.SerializeAsString());
    edit_bundle_record(store_, [](ledger::BundleRecord& bundle) { bundle.set_profile("rural"); });
    log_ += fmt::format("version {}: {}\n", record.version(), testing::PrintToString(record.text()));
  }

  // A new meter counts only the bytes after its first reading.
  void use_up_caps() {
    run_steps(200ms);
    for (size_t index = 0; index < line_count; ++index) {
      if (!controller_->find_quota_status({.interface = fmt::format("wan{}", index)})) continue;
      lines_[index].counted_bytes += line_quota_bytes;
      lines_[index].cap_time = std::min(lines_[index].cap_time, now_);
    }
    run_steps(200ms);
  }

  void reboot_router() {
    ProfileRecord profile_record;
    QuotaRecords quota_records;
    if (controller_) {
      const std::string text = format_profile_record(bundle_id, controller_->get_profiles().get_record());
      profile_record = parse_profile_record(bundle_id, ConfigFile("state", text));
      quota_records = controller_->list_quota_records(/*is_exact=*/false);
    }
    const AgentConfig config{
        .options = {bundle_id, site_keys_, identity_.public_key, {local_line_count, ChannelPolicy::normal}},
        .uplinks = {{.interface = "wan0"}, {.interface = "wan1"}}};
    controller_.emplace(config, profile_record, quota_records, now_);
    agent_.emplace(controller_->get_config().options, pool_, static_cast<AgentListener&>(*this), random_);
    uplinks_.clear();
    interfaces_.clear();
    has_new_config_ = true;
    for (ModelLine& line : lines_) line.permission_time = no_deadline;
  }

  void run_steps(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time && !testing::Test::HasFailure(); now_ += 20ms) {
      controller_->poll(*agent_, *this, now_);
      if (std::exchange(has_new_config_, false)) update_uplinks();
      check_model();
      run_step();
      history.erase(history.begin(), history.begin() + static_cast<ptrdiff_t>(std::exchange(delivered_count_, 0)));
    }
  }

  void update_uplinks() {
    const std::vector<UplinkConfig>& uplinks = controller_->get_config().uplinks;
    for (ChannelIndex index = 0; index < std::max(uplinks.size(), uplinks_.size()); ++index)
      agent_->set_channel_available(index, index < uplinks.size() && uplinks[index].is_enabled(), now_);
    for (size_t index = 0; index < uplinks.size(); ++index)
      ASSERT_EQ(interfaces_.try_emplace(index, uplinks[index].interface).first->second, uplinks[index].interface);
    uplinks_ = uplinks;
  }

  [[nodiscard]] bool is_permitted(const ModelProfile& profile, size_t index) const {
    const LineSetting setting = profile.lines[index];
    const bool is_capped = setting == LineSetting::capped || received_->lines[index] == LineSetting::capped;
    return profile.enables_line(index) && !(is_capped && lines_[index].cap_time != no_deadline);
  }

  [[nodiscard]] bool has_right_gateway(const ModelProfile& profile, size_t index) const {
    return profile.lines[index] != (lines_[index].gateway == 1 ? LineSetting::gateway_2 : LineSetting::gateway_1);
  }

  void check_model() {
    const ProfileResult& result = controller_->get_profiles().get_result();
    if (std::exchange(logged_result_, result) != result)
      log_ += fmt::format("{:.1f} s: {} {}\n", to_seconds(now_ - TimePoint()), get_name(result.state), result.error);
    if (const ModelProfile* profile = &profiles_.at(result.profile_id); std::exchange(received_, profile) != profile) {
      for (ModelLine& line : lines_) line.permission_time = no_deadline;
      has_had_failure_ = false;
    }
    const SiteProfile& proven_profile = controller_->get_profiles().get_record().proven_profile;
    applied_ = &profiles_.at(proven_profile.compute_id());
    bool has_service = false;
    for (ChannelIndex index = 0; index < uplinks_.size(); ++index) {
      if (!uplinks_[index].is_enabled()) continue;
      has_service |= agent_->get_channel_status(index).is_confirmed;
      const size_t line_index = get_line_index(index);
      ASSERT_TRUE(is_permitted(*received_, line_index) || is_permitted(*applied_, line_index) ||
                  (now_ - 200ms < lines_[line_index].cap_time && lines_[line_index].cap_time != no_deadline))
          << "wan" << line_index << " is open";
    }
    bool has_line = false;
    for (size_t index = 0; index < line_count; ++index) {
      ModelLine& line = lines_[index];
      const bool is_received_usable = is_permitted(*received_, index) && has_right_gateway(*received_, index);
      has_line |= is_received_usable;
      has_had_failure_ |= received_->enables_line(index) && (!line.is_up || !has_right_gateway(*received_, index));
      const bool is_expected = line.is_up && !is_suspended_ && (is_received_usable || is_permitted(*applied_, index));
      line.permission_time = is_expected && !has_service ? std::min(line.permission_time, now_) : no_deadline;
      ASSERT_LT(now_ - service_timeout, line.permission_time) << "wan" << index << " gives no service";
    }
    has_had_failure_ |= !has_line;
    ASSERT_TRUE(has_had_failure_ || result.state != ProfileState::rolled_back) << "no line of the profile has failed";
  }

  [[nodiscard]] size_t get_line_index(size_t channel) const { return uplinks_.at(channel).interface.back() - '0'; }

  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) override {
    if (datagram.port != Port::site && datagram.port != Port::agent)
      return WiredGroup::deliver_datagram(datagram, source_address);
    if (datagram.index >= uplinks_.size() || !uplinks_[datagram.index].is_enabled()) return;
    const UplinkConfig& uplink = uplinks_[datagram.index];
    const ModelLine& line = lines_[get_line_index(datagram.index)];
    if (!line.is_up || (uplink.gateway && !uplink.prefers_default_route && uplink.gateway->to_ipv4() != line.gateway))
      return;
    if (datagram.port == Port::site)
      return WiredGroup::deliver_datagram({Port::site, datagram.index % server_count, datagram.bytes}, source_address);
    agent_->handle_datagram(static_cast<ChannelIndex>(datagram.index), datagram.bytes, now_);
  }

  void handle_session_ended() override {}
  void handle_settings(ByteView document) override {
    if (controller_) controller_->handle_settings(document);
  }
  void apply_config(const AgentConfig& /*config*/) override { has_new_config_ = true; }
  std::optional<InterfaceCounter> read_interface_counter(const std::string& interface) override {
    return InterfaceCounter{1, lines_.at(interface.back() - '0').counted_bytes};
  }
  WallSeconds read_wall_clock() override { return std::chrono::sys_days(std::chrono::year(2027) / 1 / 15); }

  SeededRandom choices_;
  std::optional<SiteController> controller_;
  bool has_new_config_ = false;
  // What the host has applied.
  std::vector<UplinkConfig> uplinks_;
  // By channel index, since the latest reboot.
  std::map<size_t, std::string> interfaces_;
  std::array<ModelLine, line_count> lines_;
  bool is_suspended_ = false;
  std::map<ProfileId, ModelProfile> profiles_{{ProfileId{}, {}}};
  const ModelProfile* received_ = nullptr;
  const ModelProfile* applied_ = nullptr;
  // Since `received_` has arrived, one of its lines has failed, or caps have closed all of them.
  bool has_had_failure_ = false;
  ProfileResult logged_result_;
  std::string log_;
};

class RestrictedSiteTest : public testing::Test, protected WiredGroup {};

TEST_F(RestrictedSiteTest, GetsTheOutagePolicyNever) {
  ledger::OutagePolicyRecord policy;
  policy.set_fallback_delay_s(30);
  store_.write_key(std::string(outage_policy_key), policy.SerializeAsString());
  for (const bool is_restricted : {true, false}) {
    edit_bundle_record(store_, [&](ledger::BundleRecord& record) { record.set_is_restricted(is_restricted); });
    run_for(3s);
    EXPECT_EQ(agent_->get_owner_contact().outage_policy, OutagePolicy{is_restricted ? 0U : 30U});
  }
}

TEST(FormerProfileTest, AppliesOnlyIfTheOwnerKeepsIt) {
  ManagedRouter router(1);
  EXPECT_EQ(router.offer_version(5, 3s), 5);
  EXPECT_EQ(router.offer_version(4, 8s), 5);
  EXPECT_EQ(router.offer_version(5, 20s), 5);
  EXPECT_EQ(router.offer_version(4, 11s), 4);
}

class ManagedRouterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ManagedRouterTest, APermittedLineGivesServiceAndAClosedOneStaysClosed) {
  ManagedRouter router(GetParam());
  for (int count = 0; count < 30 && !HasFailure(); ++count) router.apply_random_event();
  EXPECT_FALSE(HasFailure()) << router.get_log();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManagedRouterTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace stackbond
