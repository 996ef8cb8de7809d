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

SiteConnectivity make_service(ChannelMask working_channels) {
  return {.is_status_confirmed = true, .working_channels = working_channels};
}

class ProfileTrackerTest : public testing::Test {
 protected:
  // Passes the record through its file.
  void reboot(const AgentConfig& local_config = make_local_config()) {
    const ConfigFile file("state", format_profile_record(BundleId{1}, tracker.get_record()));
    EXPECT_EQ(parse_profile_record(BundleId{1}, file), tracker.get_record());
    EXPECT_EQ(parse_profile_record(BundleId{2}, file), ProfileRecord());
    tracker = {local_config, parse_profile_record(BundleId{1}, file), now};
  }

  void prove_profile(const SiteProfile& profile) {
    ASSERT_TRUE(tracker.handle_profile(profile, {}, now));
    ASSERT_TRUE(tracker.poll(make_service(0b11), now));
  }

  // Polls once a second.
  void run_for(Duration duration, const SiteConnectivity& connectivity) {
    for (const TimePoint end_time = now + duration; now < end_time;) tracker.poll(connectivity, now += 1s);
  }

  // Has an empty name for each closed channel.
  [[nodiscard]] std::vector<std::string> list_open_interfaces() const {
    std::vector<std::string> interfaces;
    for (const UplinkConfig& uplink : tracker.get_config().uplinks)
      interfaces.push_back(uplink.is_enabled() ? uplink.interface : "");
    return interfaces;
  }

  [[nodiscard]] Duration get_batch_delay() const { return tracker.get_config().options.link.batch_delay; }

  const SiteProfile first{"lte", 1, "# \"Café\" '''\n\tbatch_delay_ms = 1\n"};
  const SiteProfile second{"lte", 2, "batch_delay_ms = 2\n[[channels]]\ninterface = 'wan0'\nenabled = false"};
  TimePoint now{1s};
  ProfileTracker tracker{make_local_config(), {}, now};
};

TEST_F(ProfileTrackerTest, KeepsAProvenProfileThroughARebootUntilItIsRemoved) {
  prove_profile(first);
  reboot();
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_EQ(tracker.get_result(), (ProfileResult{first.compute_id(), ProfileState::applied}));
  EXPECT_FALSE(tracker.handle_profile(first, {}, now));
  prove_profile({});
  reboot();
  EXPECT_EQ(get_batch_delay(), LinkOptions().batch_delay);
  EXPECT_EQ(tracker.get_result(), ProfileResult());
}

TEST_F(ProfileTrackerTest, RollsBackAfterTheTimeoutAndTriesOnlyANewVersion) {
  prove_profile(first);
  tracker.handle_profile(second, {}, now);
  EXPECT_FALSE(tracker.poll({}, now + 60s - 1ms));
  EXPECT_EQ(get_batch_delay(), 2ms);
  EXPECT_TRUE(tracker.poll({}, now + 60s));
  reboot();
  EXPECT_FALSE(tracker.handle_profile(second, {}, now));
  EXPECT_EQ(get_batch_delay(), 1ms);
  EXPECT_EQ(tracker.get_result(),
            (ProfileResult{second.compute_id(), ProfileState::rolled_back, "the site had no service for 60 s"}));
  prove_profile({"lte", 3, second.text});
  EXPECT_EQ(get_batch_delay(), 2ms);
}

TEST_F(ProfileTrackerTest, AnOutageRollsBackOnlyAProfileThatCanBeItsCause) {
  // The outage ends on wan0, 2 s after the trial's deadline.
  const std::map<std::string, ProfileState> states{{"kind = 'dsl'\ncarrier = 'Telco'", ProfileState::applied},
                                                   {"policy = 'backup'\nquota_gb = 1", ProfileState::applied},
                                                   {"quota_gb = 1\nover_quota = 'off'", ProfileState::applied},
                                                   {"gateway = '192.0.2.1'", ProfileState::rolled_back},
                                                   {"enabled = false", ProfileState::rolled_back},
                                                   {"[[channels]]\ninterface = 'wan9'", ProfileState::applied}};
  for (const auto& [keys, state] : states) {
    prove_profile(first);
    tracker.handle_profile({"lte", 2, "[[channels]]\ninterface = 'wan0'\n" + keys}, {}, now);
    run_for(62s, {});
    run_for(5s, make_service(1));
    EXPECT_EQ(tracker.get_result().state, state) << keys;
    prove_profile({});
  }
}

TEST_F(ProfileTrackerTest, ARebootEndsATrialUntilTheSiteHasService) {
  prove_profile(first);
  tracker.handle_profile(second, {}, now);
  reboot();
  EXPECT_EQ(get_batch_delay(), 1ms);
  run_for(2s, make_service(0b11));
  EXPECT_EQ(tracker.get_result(), (ProfileResult{second.compute_id(), ProfileState::applied}));
}

TEST_F(ProfileTrackerTest, DialsOnTheChannelsOfARolledBackProfileWhileItHasNoService) {
  prove_profile({"lte", 1, "[[channels]]\ninterface = 'wan1'\nenabled = false"});
  tracker.handle_profile(second, {}, now);
  run_for(60s, {});
  run_for(5s, make_service(0b01));
  EXPECT_THAT(list_open_interfaces(), ElementsAre("wan0", ""));
  reboot();
  run_for(search_step_duration, {});
  EXPECT_THAT(list_open_interfaces(), ElementsAre("wan0", "wan1"));
  run_for(2s, make_service(0b10));
  EXPECT_THAT(list_open_interfaces(), ElementsAre("", "wan1"));
  EXPECT_EQ(tracker.get_result().state, ProfileState::applied);
}

TEST_F(ProfileTrackerTest, ARefusalIsNoFailure) {
  tracker.handle_profile(second, {}, now);
  for (int count = 0; count < 30; ++count) run_for(8s, {.last_refusal_time = now});
  EXPECT_THAT(list_open_interfaces(), ElementsAre("", "wan1"));
  EXPECT_EQ(tracker.get_result().state, ProfileState::pending);
}

TEST_F(ProfileTrackerTest, ARollbackKeepsTheCapsOfBothProfiles) {
  prove_profile({"lte", 1, "[[channels]]\ninterface = 'wan0'\nquota_gb = 1"});
  tracker.handle_profile({"lte", 2, second.text + "\n[[channels]]\ninterface = 'wan1'\nquota_gb = 2"}, {}, now);
  run_for(60s, {});
  reboot();
  EXPECT_EQ(tracker.get_result().state, ProfileState::rolled_back);
  EXPECT_EQ(tracker.get_config().uplinks[0].quota.quota_bytes, 1'000'000'000);
  EXPECT_EQ(tracker.get_config().uplinks[1].quota.quota_bytes, 2'000'000'000);
}

TEST_F(ProfileTrackerTest, AnAddedChannelThatIsClosedOrKnownNeedNotWork) {
  const std::string channel = "[[channels]]\ninterface = 'wan9'\n";
  prove_profile({"lte", 1, channel + "enabled = false"});
  prove_profile({"lte", 2, channel});
  prove_profile({});
  tracker.handle_profile({"lte", 3, channel + "quota_gb = 1\nover_quota = 'off'"}, {}, now);
  tracker.poll({.is_status_confirmed = true, .working_channels = 0b001, .capped_channels = 0b100}, now);
  EXPECT_EQ(tracker.get_result().state, ProfileState::applied);
}

TEST_F(ProfileTrackerTest, AnotherInterfaceGetsAnUnusedIndexOrTheOldestOne) {
  const auto prove_modem = [this](uint32_t number) {
    prove_profile({"lte", number, fmt::format("{}\n[[channels]]\ninterface = 'usb{}'", second.text, number)});
  };
  prove_modem(1);
  prove_modem(2);
  EXPECT_THAT(list_open_interfaces(), ElementsAre("", "wan1", "", "usb2"));
  for (uint32_t number = 3; number <= 7; ++number) prove_modem(number);
  EXPECT_THAT(list_open_interfaces(), ElementsAre("", "wan1", "usb7"));
}

// The agent of release 0.4.0 has written these files.
TEST_F(ProfileTrackerTest, OpensTheFilesOfAnEarlierRelease) {
  const std::filesystem::path directory = STACKBOND_SOURCE_DIRECTORY "/tests/site_management/release_0.4.0";
  const ProfileRecord record = parse_profile_record(BundleId{1}, ConfigFile(directory / "stackbond0.state.profile"));
  tracker = {make_local_config(), record, now};
  EXPECT_EQ(tracker.get_record(), record);
  EXPECT_EQ(tracker.get_config().uplinks[1].carrier, "Telefónica");
  EXPECT_EQ(tracker.get_result(),
            (ProfileResult{SiteProfile{"lte", 2, "[[channels]]\ninterface = \"wan9\"\n"}.compute_id(),
                           ProfileState::rolled_back, "none of its channels worked for 60 s"}));
  const QuotaRecords quotas =
      parse_quota_records(BundleId{1}, Key{1}, ConfigFile(directory / "stackbond0.state.quota"));
  EXPECT_EQ(quotas.at("wan1").used_bytes, 20431490);
  const ConfigFile new_file("state", format_quota_records(BundleId{1}, Key{1}, quotas));
  EXPECT_EQ(parse_quota_records(BundleId{1}, Key{1}, new_file), quotas);
  EXPECT_THAT(parse_quota_records(BundleId{2}, Key{2}, new_file), testing::IsEmpty());
}

TEST(QuotaFileTest, KeepsTheCountsOfASubscriberWithTheSameIdOrKey) {
  const QuotaRecords records{{"wan1", {5, WallSeconds(86'400s), {1, 2}}}};
  const ConfigFile file("state", format_quota_records(BundleId{1}, Key{1}, records));
  EXPECT_EQ(parse_quota_records(BundleId{2}, Key{1}, file), records);
  EXPECT_EQ(parse_quota_records(BundleId{1}, Key{2}, file), records);
  EXPECT_THAT(parse_quota_records(BundleId{2}, Key{2}, file), testing::IsEmpty());
}

TEST_F(ProfileTrackerTest, AProfileWithOnlyAddedChannelsNeedsOneOfThem) {
  for (const bool does_added_channel_work : {false, true}) {
    tracker.handle_profile({"lte", 1U + does_added_channel_work, "[[channels]]\ninterface = 'wan9'"}, {}, now);
    EXPECT_FALSE(tracker.poll(make_service(0b011), now));
    EXPECT_TRUE(tracker.poll(make_service(does_added_channel_work ? 0b100 : 0b011), now += 60s));
    EXPECT_EQ(tracker.get_result().state, does_added_channel_work ? ProfileState::applied : ProfileState::rolled_back);
  }
}

TEST_F(ProfileTrackerTest, AFailedProfileChangesNothing) {
  prove_profile(first);
  tracker.handle_profile(second, {}, now);
  tracker.handle_profile({"lte", 3, "batch_delay_ms = 3\nkey_of_a_later_release = 1"}, {}, now);
  EXPECT_EQ(get_batch_delay(), 1ms);
  run_for(2 * profile_trial_timeout, make_service(0b11));
  EXPECT_EQ(get_batch_delay(), 1ms);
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
