#include "provisioning/profiles.h"

#include <gmock/gmock.h>

#include <sstream>

#include "base/config_file.h"
#include "ledger/subscriber_record.h"
#include "provisioning/history.h"
#include "provisioning/site_query.h"
#include "provisioning/subscriber_csv.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

template <typename Error>
auto throws_text(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

class ProfilesTest : public testing::Test {
 protected:
  ProfilesTest() {
    client.create_stamp = [this] { return ChangeStamp{now += 1ms, "test"}; };
    add_subscribers(client, {{"farm", Key{9}}, {"mill", Key{9}}});
    set_profile(client, {"lte", "batch_delay_ms = 1\n"});
  }

  ChangeResult import_csv(const std::string& text) {
    std::istringstream input(text);
    return apply_changes(client, read_subscriber_csv(input, "sites.csv", {}));
  }

  std::vector<std::string> list_names(const SubscriberPage& page) {
    std::vector<std::string> names;
    for (const Subscriber& subscriber : list_subscribers(client, page)) names.push_back(subscriber.record.name());
    return names;
  }

  // Runs `action` once, before the first transaction that writes `key`.
  void interleave(const std::string& key, const std::function<void(LedgerClient&)>& action) {
    store.before_transaction = [=, this, is_done = false](const Transaction& transaction) mutable {
      if (std::ranges::count(transaction.writes, key, &Transaction::Write::key) == 0 || std::exchange(is_done, true))
        return;
      MemoryStore copy;
      for (const std::string& copied_key :
           {make_bundle_key(BundleId{1}), std::string(name_prefix) + "farm", profile_key})
        copy.write_key(copied_key, store.read_key(copied_key).value);
      LedgerClient other_client(copy, [&](const auto& /*is_done*/) { copy.run_callbacks(); });
      action(other_client);
      for (const std::string& copied_key : {make_bundle_key(BundleId{1}), profile_key}) {
        const KeyValue entry = copy.read_key(copied_key);
        if (entry.value == store.read_key(copied_key).value) continue;
        store.apply_transaction(
            {.writes = {{copied_key, entry.revision == 0 ? std::nullopt : std::optional(entry.value)}}});
      }
    };
  }

  const std::string profile_key = std::string(profile_prefix) + "lte";
  WallTime now{1s};
  MemoryStore store;
  LedgerClient client{store, [this](const auto& /*is_done*/) { store.run_callbacks(); }};
};

TEST_F(ProfilesTest, MakesAVersionAndAnAuditRecordOnlyForAChange) {
  store.repeats_transaction = [](const Transaction& /*transaction*/) { return true; };
  EXPECT_EQ(set_profile(client, {"lte",
                                 "\xef\xbb\xbf"
                                 "batch_delay_ms = 1\r\n"})
                .version,
            1);
  EXPECT_EQ(set_profile(client, {"lte", "batch_delay_ms = 2"}).version, 2);
  EXPECT_EQ(set_profile(client, {"lte", "batch_delay_ms = 2", "", /*forces_new_version=*/true}).version, 3);
  EXPECT_EQ(read_profile(client, "lte"), (SiteProfile{"lte", 3, "batch_delay_ms = 2"}));
  remove_profile(client, "lte");
  EXPECT_THAT(read_profiles(client), testing::IsEmpty());
  EXPECT_EQ(read_audit_log(client, profile_subject).size(), 4);
}

TEST_F(ProfilesTest, RefusesBadInputAndInputBeyondTheLimits) {
  const auto set_text = [this](const std::string& name, const std::string& text) {
    return [=, this] { set_profile(client, {name, text, "a.toml"}); };
  };
  EXPECT_THAT(set_text("none", ""), throws_text<std::invalid_argument>("stands for no profile"));
  EXPECT_THAT(set_text("a/b", ""), throws_text<std::invalid_argument>("invalid profile name"));
  EXPECT_THAT(set_text("a", "\ndevice = 'x'"), throws_text<ConfigError>("a.toml:2: device: only agent.toml"));
  EXPECT_THAT(set_text("a", "# \xff"), throws_text<ConfigError>("a.toml:1: "));
  EXPECT_THAT(set_text("a", std::string(4097, '#')), throws_text<std::invalid_argument>("exceeds the limit of 4096"));
  for (int index = 0; index < 63; ++index) set_text(std::to_string(index), std::string(4096, '#'))();
  EXPECT_THAT(set_text("a", std::string(4096, '#')), throws_text<std::runtime_error>("the limit is 262144"));
  set_text("0", std::string(4096, ' '))();
}

TEST_F(ProfilesTest, AssignsProfilesAndLabelsAndFiltersByThem) {
  apply_changes(client, {{.name = "farm", .profile = "lte", .labels = {{"region", "north"}, {"owner", "Zoë, Ltd"}}}});
  apply_changes(client, {{.name = "farm", .labels = {{"region", ""}, {"tier", "a=b"}}}});
  EXPECT_THAT(find_subscriber(client, "farm")->record.labels(), testing::ElementsAre("owner=Zoë, Ltd", "tier=a=b"));
  EXPECT_THAT(read_audit_log(client, "farm").at(1).details(),
              testing::ElementsAre("profile=lte", "labels=owner=Zoë, Ltd;region=north"));
  EXPECT_THAT(list_names({.max_count = 5, .profile = "lte"}), testing::ElementsAre("farm"));
  EXPECT_THAT(list_names({.profile = ""}), testing::ElementsAre("mill"));
  EXPECT_THAT(list_names({.labels = {{"tier", "a=b"}, {"region", ""}}}), testing::ElementsAre("farm"));
  EXPECT_THAT(list_names({.labels = {{"tier", "a"}}}), testing::IsEmpty());
  EXPECT_THAT([this] { remove_profile(client, "lte"); }, throws_text<std::runtime_error>("is assigned to farm"));
  remove_subscriber(client, "farm");
  remove_profile(client, "lte");
}

TEST_F(ProfilesTest, ImportsAndExportsBothColumns) {
  EXPECT_EQ(import_csv("name,profile,labels\nfarm,lte,\"b = 2; a=1,5;\"\nmill,none,\n").changed_count, 1);
  const std::string exported = format_subscriber_csv(list_subscribers(client, {}), ',');
  EXPECT_THAT(exported, testing::HasSubstr(",no,lte,\"a=1,5;b=2\",no\n"));
  EXPECT_EQ(import_csv(exported).changed_count, 0);
  EXPECT_EQ(import_csv("name,down_mbps\nfarm,\n").changed_count, 0);
  const std::vector<std::pair<std::string, std::string>> cases{
      {"name,profile\nfarm,\nmill,dsl\n", "sites.csv:3: no profile is named dsl"},
      {"name,labels\nfarm,north\n", "expected KEY=VALUE"},
      {"name,labels\nfarm,a=1;a=2\n", "the label a appears twice"},
      {"name,labels\nfarm,Region=1\n", "invalid label key"},
      {"name,labels\nfarm,a=\xe9\n", "expected UTF-8"},
      {"name,labels\nfarm,a=" + std::string(255, 'x') + "\n", "exceed the limit of 256"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { import_csv(entry.first); }, throws_text<std::exception>(entry.second));
  EXPECT_EQ(format_subscriber_csv(list_subscribers(client, {}), ','), exported);
}

TEST_F(ProfilesTest, AnAssignmentFailsAfterAConcurrentRemoval) {
  interleave(make_bundle_key(BundleId{1}), [](LedgerClient& other) { remove_profile(other, "lte"); });
  EXPECT_THAT([this] { apply_changes(client, {{.name = "farm", .profile = "lte"}}); },
              throws_text<std::runtime_error>("no profile is named lte"));
}

TEST_F(ProfilesTest, ARemovalFailsAfterAConcurrentAssignment) {
  interleave(profile_key, [](LedgerClient& other) { apply_changes(other, {{.name = "farm", .profile = "lte"}}); });
  EXPECT_THAT([this] { remove_profile(client, "lte"); }, throws_text<std::runtime_error>("is assigned to farm"));
  EXPECT_EQ(apply_changes(client, {{.name = "mill", .profile = "lte"}}).changed_count, 1);
}

TEST_F(ProfilesTest, ASiteCountsAsAppliedOnlyWithTheCurrentVersion) {
  ledger::BundleRecord record;
  record.set_profile("lte");
  management::OwnedBundle bundle;
  const auto get_state = [&] { return make_site_view(record, read_profiles(client), bundle).state; };
  EXPECT_EQ(get_state(), RolloutState::pending);
  const SiteStatus status{.profile = {read_profile(client, "lte").compute_id()}};
  bundle.mutable_site()->set_status(to_byte_string(encode_document(status)));
  EXPECT_EQ(get_state(), RolloutState::applied);
  set_profile(client, {"lte", ""});
  EXPECT_EQ(get_state(), RolloutState::pending);
  bundle.mutable_site()->set_is_silent(true);
  EXPECT_EQ(get_state(), RolloutState::offline);
}

}  // namespace
}  // namespace stackbond
