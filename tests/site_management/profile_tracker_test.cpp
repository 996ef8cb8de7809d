#include "agent/profile_tracker.h"

#include <gmock/gmock.h>

#include "agent/daemon/controller_files.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

AgentConfig make_local_config() {
  return {.options = {.channel_policies = {ChannelPolicy::normal, ChannelPolicy::metered}},
          .routes = {*IpPrefix::parse("0.0.0.0/0")},
          .lan_interface = "lan0",
          .uplinks = {{.interface = "wan0"}, {.interface = "wan1", .carrier = "Local"}}};
}

TEST(ApplyProfileTest, ChangesTheNamedChannelsAndAppendsOthers) {
  const ProfiledConfig result = apply_profile(make_local_config(), "lte", R"(
    routes = ["10.0.0.0/8"]
    gap_timeout_ms = 500
    [[channels]]
    interface = "wwan0"
    kind = "cellular"
    carrier = "Telefónica"
    quota_gb = 0.2
    quota_reset_day = 17
    over_quota = "off"
    [[channels]]
    interface = "wan1"
    policy = "backup")");
  const AgentConfig& config = result.config;
  EXPECT_FALSE(result.has_only_added_channels);
  EXPECT_THAT(config.routes, ElementsAre(*IpPrefix::parse("10.0.0.0/8")));
  EXPECT_EQ(config.lan_interface, "lan0");
  EXPECT_EQ(config.options.link.gap_timeout, 500ms);
  EXPECT_THAT(config.options.channel_policies,
              ElementsAre(ChannelPolicy::normal, ChannelPolicy::backup, ChannelPolicy::normal));
  EXPECT_THAT(config.uplinks, ElementsAre(make_local_config().uplinks[0], make_local_config().uplinks[1],
                                          UplinkConfig{.interface = "wwan0",
                                                       .kind = "cellular",
                                                       .carrier = "Telefónica",
                                                       .quota = {200'000'000, 0, 17, OverQuotaAction::off}}));
}

TEST(ApplyProfileTest, RefusesEachBadKeyWithItsLineAndCause) {
  const std::string channel = "[[channels]]\ninterface = 'wan0'\n";
  std::string many_channels;
  for (int index = 0; index < 7; ++index)
    many_channels += "[[channels]]\ninterface = 'x" + std::to_string(index) + "'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"private_key_file = '/etc/shadow'", "lte:1: private_key_file: only agent.toml may set it, because it names a"},
      {"\nserver = 'a.test:1'", "lte:2: server: only agent.toml may set it"},
      {"group_public_key = ''", "only agent.toml"},
      {"subscriber_id = 2", "only agent.toml"},
      {"device = 'x'", "only agent.toml"},
      {"policy_routing = false", "only agent.toml"},
      {"first_routing_table = 300", "only agent.toml"},
      {channel + "source_address = '192.0.2.1'", "lte:3: channels[0].source_address: only agent.toml"},
      {"hook = 'reboot'", "hook: unknown key"},
      {"version = 2", "this release reads version 1"},
      {"lan_interface = 'wan1'", "wan1 is also an uplink"},
      {"[[channels]]\ninterface = 'lan0'", "lan0 is also lan_interface"},
      {"[[channels]]\ninterface = '../x'", "expected 1 to 15 characters"},
      {"[[channels]]\npolicy = 'backup'", "missing key interface"},
      {channel + channel, "lte:4: channels[1].interface: an earlier channel has it too"},
      {channel + "policy = 'rationed'", "expected one of 'normal', 'metered', 'backup'"},
      {channel + "kind = 'lte'", "'cellular'"},
      {channel + "carrier = \"a\\u001b[2J\"", "without control characters"},
      {channel + "quota_gb = 0", "expected a number from 0.001"},
      {channel + "quota_reset_day = 3", "needs a number in quota_gb"},
      {channel + "quota_gb = 1\nquota_reset_day = 32", "from 1 to 31"},
      {channel + "quota_gb = 1\nquota_reserve_gb = 2", "quota_reserve_gb exceeds quota_gb"},
      {channel + "enabled = false\n[[channels]]\ninterface = 'wan1'\nenabled = false", "no channel is enabled"},
      {"queue_discipline = 'fifo'\n" + channel + "quota_gb = 1", R"(needs queue_discipline = "fair")"},
      {many_channels, "the router has 8 channels already"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { apply_profile(make_local_config(), "lte", entry.first); },
                testing::ThrowsMessage<ConfigError>(HasSubstr(entry.second)));
  }
}

class ProfileTrackerTest : public testing::Test {
 protected:
  // Passes the record through its file.
  void reboot(const AgentConfig& local_config = make_local_config()) {
    const ConfigFile file("state", format_profile_record(BundleId{1}, tracker.get_record()));
    EXPECT_EQ(parse_profile_record(BundleId{1}, file), tracker.get_record());
    EXPECT_EQ(parse_profile_record(BundleId{2}, file), ProfileRecord());
    tracker = {local_config, parse_profile_record(BundleId{1}, file)};
  }

  void prove_profile(const SiteProfile& profile) {
    ASSERT_TRUE(tracker.handle_profile(profile, now));
    ASSERT_TRUE(tracker.poll_trial(/*has_service=*/true, 1, now));
  }

  [[nodiscard]] Duration get_batch_delay() const { return tracker.get_config().options.link.batch_delay; }

  const SiteProfile first{"lte", 1, "# \"Café\" '''\n\tbatch_delay_ms = 1\n"};
  const SiteProfile second{"lte", 2, "batch_delay_ms = 2\n[[channels]]\ninterface = 'wan0'\nenabled = false"};
  TimePoint now{1s};
  ProfileTracker tracker{make_local_config(), {}};
};

TEST_F(ProfileTrackerTest, KeepsAProvenProfileThroughARebootUntilItIsRemoved) {
  prove_profile(first);
  reboot();
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_EQ(tracker.get_result(), (ProfileResult{first.compute_id(), ProfileState::applied}));
  EXPECT_FALSE(tracker.handle_profile(first, now));
  prove_profile({});
  reboot();
  EXPECT_EQ(get_batch_delay(), LinkOptions().batch_delay);
  EXPECT_EQ(tracker.get_result(), ProfileResult());
}

TEST_F(ProfileTrackerTest, RollsBackAfterTheTimeoutAndTriesOnlyANewVersion) {
  prove_profile(first);
  tracker.handle_profile(second, now);
  EXPECT_FALSE(tracker.poll_trial(/*has_service=*/false, 0, now + 60s - 1ms));
  EXPECT_EQ(get_batch_delay(), 2ms);
  EXPECT_TRUE(tracker.poll_trial(/*has_service=*/false, 0, now + 60s));
  reboot();
  EXPECT_FALSE(tracker.handle_profile(second, now));
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_EQ(tracker.get_result(),
            (ProfileResult{second.compute_id(), ProfileState::rolled_back, "the site had no service for 60 s"}));
  prove_profile({"lte", 3, second.text});
  EXPECT_EQ(get_batch_delay(), 2ms);
}

TEST_F(ProfileTrackerTest, AnOutageRollsBackOnlyAProfileThatCanBeItsCause) {
  const std::map<std::string, ProfileState> states{{"kind = 'dsl'\ncarrier = 'Telco'", ProfileState::applied},
                                                   {"policy = 'backup'\nquota_gb = 1", ProfileState::applied},
                                                   {"quota_gb = 1\nover_quota = 'off'", ProfileState::rolled_back},
                                                   {"gateway = '192.0.2.1'", ProfileState::rolled_back},
                                                   {"enabled = false", ProfileState::rolled_back},
                                                   {"[[channels]]\ninterface = 'wan9'", ProfileState::rolled_back}};
  for (const auto& [keys, state] : states) {
    prove_profile(first);
    tracker.handle_profile({"lte", 2, "[[channels]]\ninterface = 'wan0'\n" + keys}, now);
    if (!tracker.poll_trial(/*has_service=*/false, 0, now += 60s)) {
      EXPECT_GT(tracker.get_trial_deadline(), now);
      EXPECT_TRUE(tracker.poll_trial(/*has_service=*/true, 1, now += 1s));
    }
    EXPECT_EQ(tracker.get_result().state, state) << keys;
    prove_profile({});
  }
}

TEST_F(ProfileTrackerTest, ARebootEndsATrial) {
  prove_profile(first);
  tracker.handle_profile(second, now);
  reboot();
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_TRUE(tracker.handle_profile(second, now));
}

TEST_F(ProfileTrackerTest, AProfileWithOnlyAddedChannelsNeedsOneOfThem) {
  for (const bool does_added_channel_work : {false, true}) {
    tracker.handle_profile({"lte", 1U + does_added_channel_work, "[[channels]]\ninterface = 'wan9'"}, now);
    EXPECT_FALSE(tracker.poll_trial(/*has_service=*/true, 0b011, now));
    EXPECT_TRUE(tracker.poll_trial(/*has_service=*/true, does_added_channel_work ? 0b100 : 0b011, now += 60s));
    EXPECT_EQ(tracker.get_result().state, does_added_channel_work ? ProfileState::applied : ProfileState::rolled_back);
  }
}

TEST_F(ProfileTrackerTest, AFailedProfileChangesNothing) {
  prove_profile(first);
  tracker.handle_profile(second, now);
  tracker.handle_profile({"lte", 3, "batch_delay_ms = 3\nkey_of_a_later_release = 1"}, now);
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_EQ(tracker.get_trial_deadline(), no_deadline);
  EXPECT_THAT(tracker.get_result(),
              testing::FieldsAre(testing::_, ProfileState::failed, "lte:2: key_of_a_later_release: unknown key"));
}

TEST_F(ProfileTrackerTest, StartsWithoutAStoredProfileThatNoLongerFits) {
  prove_profile({"lte", 1, "[[channels]]\ninterface = 'wan0'\ngateway = '192.0.2.1'"});
  AgentConfig local_config = make_local_config();
  local_config.has_policy_routing = false;
  reboot(local_config);
  EXPECT_EQ(tracker.get_config().uplinks, local_config.uplinks);
  EXPECT_EQ(tracker.get_result().state, ProfileState::failed);
}

}  // namespace
}  // namespace stackbond
