// A new key or field of the ledger fails these tests until a restore has a rule for it.

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <filesystem>

#include "net/files.h"
#include "provisioning/subscriber_stamps.h"
#include "restore/key_rules.h"
#include "tests/restore/test_ledger.h"

namespace stackbond {
namespace {

using google::protobuf::FieldDescriptor;

std::set<std::string> list_field_names(const google::protobuf::Descriptor& descriptor) {
  std::set<std::string> names;
  for (int index = 0; index < descriptor.field_count(); ++index) names.insert(descriptor.field(index)->name());
  return names;
}

// Returns the fields that copy_setting() overwrites for any Setting.
std::set<std::string> list_setting_field_names() {
  const google::protobuf::Reflection& reflection = *ledger::BundleRecord::GetReflection();
  std::set<std::string> names;
  for (int index = 0; index < ledger::BundleRecord::descriptor()->field_count(); ++index) {
    const FieldDescriptor* const field = ledger::BundleRecord::descriptor()->field(index);
    ledger::BundleRecord source;
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      field->is_repeated() ? reflection.AddMessage(&source, field) : reflection.MutableMessage(&source, field);
    } else {
      const bool is_text = field->cpp_type() == FieldDescriptor::CPPTYPE_STRING;
      EXPECT_TRUE(google::protobuf::TextFormat::ParseFieldValueFromString(is_text ? "'1'" : "1", field, &source));
    }
    ledger::BundleRecord target;
    for (const Setting setting : all_settings) copy_setting(source, setting, target);
    if (target.ByteSizeLong() > 0) names.insert(field->name());
  }
  return names;
}

TEST(MergeRuleTest, CoversEveryKeyThatTheSourcesName) {
  // Other prefixes divide these.
  const std::set<std::string> parent_prefixes{std::string(ledger_prefix), "/stackbond/v1/radius/"};
  size_t key_count = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(STACKBOND_SOURCE_DIRECTORY "/src")) {
    if (file.path().extension() != ".h" && file.path().extension() != ".cpp") continue;
    const std::string text = read_whole_file(file.path());
    const std::string start = '"' + std::string(ledger_prefix);
    for (size_t index = text.find(start); index != std::string::npos; index = text.find(start, index + 1)) {
      const std::string key = text.substr(index + 1, text.find('"', index + 1) - index - 1);
      EXPECT_TRUE(parent_prefixes.contains(key) || find_key_rule(key)) << "add " << key << " to restore/key_rules.cpp";
      ++key_count;
    }
  }
  EXPECT_GT(key_count, 30);
}

TEST(MergeRuleTest, CoversEveryFieldOfASubscriber) {
  std::set<std::string> names = list_setting_field_names();
  // replace_setting() and rebuild_indexes() keep these consistent with the settings.
  names.insert({"gateway_id", "ipv6_prefix_length", "quarantined_bindings", "radius_state", "stamps", "setting_origins",
                "binding_origins"});
  // No copy differs in it.
  names.insert("is_readded");
  // merge_site_records() accumulates these.
  names.insert({"api_requests", "quota_counts", "site_log"});
  // release_bundle() ends the ownership.
  names.insert({"epoch", "fenced_owner_id", "owner_id", "owner_incarnation", "is_resigned"});
  // These describe the latest owner's session, so only the latest copy counts.
  names.insert({"has_unapplied_change", "is_stall_move", "session", "pending_sessions", "retired_request_ids"});
  EXPECT_THAT(names, testing::ContainerEq(list_field_names(*ledger::BundleRecord::descriptor())));
}

TEST(MergeRuleTest, CoversEveryFieldOfASiteLog) {
  // merge_site_records() takes the first two from one copy, and unites the third.
  EXPECT_THAT(list_field_names(*ledger::SiteLog::descriptor()),
              testing::ElementsAre("channels", "offline_time", "outages"));
}

}  // namespace
}  // namespace stackbond
