#include "wire/enrolment.h"

#include "provisioning/history.h"
#include "server/enrolment_service.h"
#include "tests/subscribers/provisioned_group.h"

namespace stackbond {
namespace {

class EnrolmentTest : public ProvisionedGroup {
 protected:
  EnrolmentToken issue_token(Duration validity = std::chrono::hours(1)) {
    const EnrolmentToken token{bundle_id, random_.generate_array<sizeof(EnrolmentSecret)>(), identity_.public_key};
    ledger::Enrolment enrolment;
    enrolment.set_secret_hash(to_byte_string(hash_enrolment_secret(token.secret)));
    enrolment.set_expiry_time(to_stored_time(read_wall_clock() + validity));
    change_site({.enrolment = enrolment});
    run_for(10ms);
    return token;
  }

  // Sends the requests at once, alternately to both servers, and returns the result of each.
  std::vector<std::optional<EnrolmentResult>> enrol_sites(const EnrolmentToken& token,
                                                          const std::vector<KeyPair>& keys) {
    requests_.clear();
    results_.assign(keys.size(), std::nullopt);
    for (const KeyPair& site_keys : keys) {
      const Bytes request = requests_.emplace_back(token, site_keys, random_).make_request();
      inject_datagram({Port::site, requests_.size() % server_count, request});
    }
    run_for(100ms);
    return results_;
  }

  void handle_reflected_datagram(ByteView datagram) override {
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (const auto result = requests_[index].handle_datagram(datagram)) results_[index] = result;
    }
  }

  void expect_no_change(const EnrolmentToken& token, const KeyPair& keys, EnrolmentResult expected_result) {
    const std::string record = read_record().SerializeAsString();
    EXPECT_EQ(enrol_sites(token, {keys}).front(), expected_result);
    EXPECT_EQ(read_record().SerializeAsString(), record);
  }

  std::vector<EnrolmentRequest> requests_;
  std::vector<std::optional<EnrolmentResult>> results_;
};

TEST_F(EnrolmentTest, ReplacesTheKeyOnceAndEndsTheOldSession) {
  const EnrolmentToken token = issue_token();
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  const KeyPair keys = make_keys();
  store_.repeats_transaction = [](const Transaction&) { return true; };
  EXPECT_EQ(enrol_sites(token, {keys}).front(), EnrolmentResult::enrolled);
  EXPECT_EQ(read_record().public_key(), to_byte_string(keys.public_key));
  EXPECT_EQ(count_deliveries("100.64.0.2"), 0);
  expect_no_change(token, keys, EnrolmentResult::enrolled);
  expect_no_change(token, make_keys(), EnrolmentResult::used_token);
  const std::vector<provisioning::AuditRecord> records = read_audit_log(client_, "");
  ASSERT_EQ(std::ranges::count(records, 1, &provisioning::AuditRecord::subscriber_id), 2);
  EXPECT_THAT(records.back().details(), testing::Contains(testing::StartsWith("token=used")));
}

TEST_F(EnrolmentTest, OnlyOneOfSeveralConcurrentSitesEnrols) {
  const auto results = enrol_sites(issue_token(), {make_keys(), make_keys(), make_keys(), make_keys()});
  EXPECT_EQ(std::ranges::count(results, EnrolmentResult::enrolled), 1);
  EXPECT_EQ(std::ranges::count(results, EnrolmentResult::used_token), 3);
}

TEST_F(EnrolmentTest, RefusesWrongReplacedAndExpiredTokens) {
  expect_no_change({bundle_id, {}, identity_.public_key}, make_keys(), EnrolmentResult::wrong_token);
  EnrolmentToken token = issue_token();
  expect_no_change(issue_token(-1s), make_keys(), EnrolmentResult::expired_token);
  expect_no_change(token, make_keys(), EnrolmentResult::wrong_token);
  token = issue_token();
  expect_no_change({BundleId{2}, token.secret, identity_.public_key}, make_keys(), EnrolmentResult::wrong_token);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  remove_subscriber(client_, "site");
  expect_no_change(token, make_keys(), EnrolmentResult::removed_subscriber);
}

TEST_F(EnrolmentTest, BoundsTheLedgerReadsOfAFlood) {
  int read_count = 0;
  store_.before_transaction = [&](const Transaction& transaction) { read_count += transaction.writes.empty(); };
  enrol_sites({bundle_id, {}, identity_.public_key}, std::vector(400, make_keys()));
  EXPECT_GT(read_count, 0);
  EXPECT_LT(read_count, 3 * EnrolmentService::max_pending_count);
  EXPECT_LE(reflected_size, read_count * join_request_size);
}

TEST(EnrolmentRequest, RepeatsWithTheCookieOfAChallenge) {
  SeededRandom random(1);
  const KeyPair keys = KeyPair::from_private_key({1});
  EnrolmentRequest request({BundleId{1}, {}, keys.public_key}, keys, random);
  const auto get_header = [&] { return std::get<ChannelHeader>(parse_channel_header(request.make_request())); };
  request.handle_datagram(make_cookie_challenge(get_header(), Bytes(join_request_size), Cookie{7}));
  EXPECT_EQ(get_cookie(get_header()), Cookie{});
  request.handle_datagram(make_cookie_challenge(get_header(), request.make_request(), Cookie{7}));
  EXPECT_EQ(get_cookie(get_header()), Cookie{7});
}

TEST(EnrolmentToken, DetectsEveryTruncationAndMistypedCharacter) {
  const std::string text = EnrolmentToken{BundleId{70000}, {1}, {2}, {"bond.example.net", 4700}}.to_string();
  EXPECT_EQ(EnrolmentToken::parse(" " + text + "\r\n").value().to_string(), text);
  for (size_t index = 0; index < text.size(); ++index) {
    std::string mistyped = text;
    mistyped[index] = text[index] < 'a' ? 'z' : 'A';
    EXPECT_FALSE(EnrolmentToken::parse(mistyped)) << index;
    EXPECT_FALSE(EnrolmentToken::parse(text.substr(0, index))) << index;
  }
}

}  // namespace
}  // namespace stackbond
