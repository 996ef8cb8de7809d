#include "provisioning/subscriber_csv.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <sstream>

#include "provisioning/csv.h"
#include "tests/provisioning/ledger_contents.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

// Its base64 form begins with "+".
const std::string key_text = encode_key({0xfb, 1});

class SubscriberImport : public testing::Test {
 protected:
  SubscriberImport() {
    add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), IpPrefix::parse("2001:db8::/48"), GatewayId{1}});
  }

  // {0} in `text` stands for a public key.
  ChangeResult import_text(const std::string& text, const CsvOptions& options = {}) {
    std::istringstream stream(fmt::format(fmt::runtime(text), key_text));
    return apply_changes(client_, read_subscriber_csv(stream, "sites.csv", options));
  }

  // Returns the message, and checks that nothing was written.
  std::string get_import_error(const std::string& text) {
    const Revision revision = store_.get_revision();
    try {
      import_text(text);
    } catch (const std::exception& error) {
      EXPECT_EQ(store_.get_revision(), revision);
      return error.what();
    }
    return "no error";
  }

  std::string export_text() {
    std::vector<Subscriber> subscribers;
    for (const auto& [id, record] : client_.list_bundles()) subscribers.push_back({id, record});
    return format_subscriber_csv(subscribers, ',');
  }

  MemoryStore store_;
  LedgerClient client_{store_, [this](const std::function<bool()>& /*is_done*/) { store_.run_callbacks(); }};
};

TEST_F(SubscriberImport, ReadsASpreadsheetsFileAndItsOwnExport) {
  import_text(
      "\xef\xbb\xbf\r\n Name ;Public Key;ADDRESS;routed-prefixes;Down Mbps;up_mbps;Suspended;Notes;\r\n;;;\r\n"
      "a; {0} ;;\"192.0.2.0/28, 2001:DB8:1::/56\";2.5;;FALSE;\"two\r\nlines\";\r\n"
      "b;{0};10.0.0.2;;100;20;yes;",
      {';', {"notes"}});
  const std::string exported = export_text();
  EXPECT_EQ(exported,
            fmt::format(
                "name,id,public_key,next_public_key,address,routed_prefixes,down_mbps,up_mbps,suspended,profile,labels,"
                "restricted\n"
                "a,1,'{0},,10.0.0.3,192.0.2.0/28 2001:db8:1::/56,2.5,,no,,,no\n"
                "b,2,'{0},,10.0.0.2,,100,20,yes,,,no\n",
                key_text));
  const auto contents = read_ledger_contents(client_);
  EXPECT_THAT(import_text(exported), FieldsAre(testing::SizeIs(2), 0, 0, testing::IsEmpty(), testing::IsEmpty()));
  EXPECT_EQ(read_ledger_contents(client_), contents);
}

TEST_F(SubscriberImport, DetectsTheSeparatorAndTheEncodingAndSkipsTitles) {
  import_text("name,address,labels\na,10.0.0.7,\"town=\xc3\x85re, north\"\nb,10.0.0.4,\n");
  const std::string expected = export_text();
  const std::u16string wide_text =
      u"\ufeffname\taddress\tlabels\r\na\t10.0.0.7\ttown=\u00c5re, north\r\nb\t10.0.0.4\t\r\n";
  for (const std::string& text :
       {std::string("name;address;labels\na;10.0.0.7;town=\xc3\x85re, north\nb;10.0.0.4;\n"),
        std::string("sep=|\n\"Labels\"|\"Name\"|\"Address\"\ntown=\xc3\x85re, north|a|10.0.0.7\n|b|10.0.0.4"),
        std::string("Customers, 2027;;\n;;\nname;address;labels\na;10.0.0.7;town=\xc3\x85re, north\nb;10.0.0.4;\n"),
        std::string(reinterpret_cast<const char*>(wide_text.data()), 2 * wide_text.size())}) {
    import_text("name,labels\na,\nb,other=1\n");
    EXPECT_EQ(import_text(text).changed_count, 2);
    EXPECT_EQ(export_text(), expected);
  }
  EXPECT_THAT(get_import_error("Customers\n\nname;address\na;10.0.0\n"), HasSubstr("sites.csv:4: column address"));
}

TEST_F(SubscriberImport, AddsANameWithoutAKeyOnlyWithAnAddressOrAPool) {
  add_pool(client_,
           {.ipv4_prefix = *IpPrefix::parse("203.0.113.0/29"), .shard_count = 1, .settings = {"public", true}});
  EXPECT_THAT(get_import_error("name,address,down_mbps\na,10.0.0.9,10\nTotal,,10\n"),
              HasSubstr(":3: no subscriber is named Total, and adding one needs a public key, an address or a pool"));
  EXPECT_EQ(import_text("name,address,pool\na,10.0.0.9,\nb,,public\n").added_count, 2);
  EXPECT_THAT(export_text(), AllOf(HasSubstr("a,1,,,10.0.0.9,"), HasSubstr("b,2,,,203.0.113.2,")));
  import_text("name,public_key\na,{0}\n");
  EXPECT_THAT(export_text(), HasSubstr("a,1,'" + key_text + ",,10.0.0.9,"));
}

TEST_F(SubscriberImport, MissingColumnKeepsASettingAndEmptyCellClearsIt) {
  import_text("name,public_key,down_mbps,up_mbps\na,{0},10,5\n");
  const ChangeResult result = import_text("name,up_mbps\na,\n");
  EXPECT_EQ(result.changed_count, 1);
  EXPECT_EQ(result.subscribers[0].record.down_rate_kbps(), 10'000);
  EXPECT_EQ(result.subscribers[0].record.up_rate_kbps(), 0);
}

TEST_F(SubscriberImport, NamesTheLineAndTheCauseOfBadText) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "sites.csv: the file has no header row"},
      {"name:public_key\n", "sites.csv:1: expected a header row"},
      {"a,10.0.0.9\nname,address\n", "sites.csv:1: expected a header row"},
      {"name,adress\n", "sites.csv:1: unknown column \"adress\""},
      {"name,Name\n", "sites.csv:1: the column name appears twice"},
      {{"n\0a\0", 4}, "sites.csv:1: the file is not UTF-8"},
      {{"\xff\xfen\0a", 5}, "sites.csv: the file is no valid UTF-16"},
      {"name\r\ra\"b\r", "sites.csv:3: a double quote"},
      {"name\n\"a\n", "sites.csv:2: the file ends inside a quoted cell"},
      {"name,public_key\na\n", "sites.csv:2: the row ends before the column \"public_key\""},
      {"name,down_mbps\na,2,5\n", "sites.csv:2: cell 3 is in a column without a heading"},
      {"name,down_mbps\na,1.000\n", "sites.csv:2: column down_mbps: invalid rate \"1.000\""},
      {"name,down_mbps\na,0\n", "invalid rate \"0\""},
      {"name,suspended\na,maybe\n", "sites.csv:2: column suspended"},
      {"name,public_key\n=cmd,{0}\n", "sites.csv:2: invalid subscriber name"},
      {"name,routed_prefixes\na,192.0.2.1/28\n", "sites.csv:2: 192.0.2.1/28 has bits set"},
      {"name,routed_prefixes\na,192.0.2.0/28 192.0.2.8/29\n", "192.0.2.8/29 overlaps 192.0.2.0/28"},
      {"name,public_key\na,{0}\n\na,{0}\n", "sites.csv:4: subscriber a is listed twice, first at sites.csv:2"}};
  for (const auto& [text, message] : cases) EXPECT_THAT(get_import_error(text), HasSubstr(message));
}

TEST_F(SubscriberImport, ListsEveryConflictWithTheLedgerBeforeAnyWrite) {
  import_text("name,public_key,routed_prefixes\nold,{0},192.0.2.0/25\n");
  EXPECT_THAT(get_import_error("name,public_key,address,routed_prefixes\n"
                               "valid,{0},10.0.0.9,198.51.100.0/28\n"
                               "a,{0},10.0.0.2,\nb,{0},10.0.0.9,\nc,{0},10.0.0.255,\nd,,,\n"
                               "e,{0},,192.0.2.64/26\nf,{0},,198.51.100.0/24\ng,{0},,2001:db8::/56\n"),
              AllOf(HasSubstr(":3: the address 10.0.0.2 is bound to the subscriber with id 1"),
                    HasSubstr(":4: the address 10.0.0.9 is bound to valid"),
                    HasSubstr(":5: the address 10.0.0.255 is not a usable"), HasSubstr(":6: no subscriber is named d"),
                    HasSubstr(":7: 192.0.2.64/26 overlaps 192.0.2.0/25"),
                    HasSubstr(":8: 198.51.100.0/24 overlaps 198.51.100.0/28"),
                    HasSubstr(":9: 2001:db8::/56 overlaps the pool")));
}

TEST_F(SubscriberImport, QuarantinedPrefixIsFreeOnlyForItsOwnSubscriber) {
  import_text("name,public_key,routed_prefixes\na,{0},192.0.2.0/24\n");
  import_text("name,routed_prefixes\na,192.0.2.16/28\n");
  EXPECT_THAT(get_import_error("name,public_key,routed_prefixes\nb,{0},192.0.2.128/28\n"),
              HasSubstr("overlaps 192.0.2.0/24"));
  EXPECT_THROW(add_pool(client_, {*IpPrefix::parse("192.0.2.128/25"), {}, GatewayId{1}}), std::runtime_error);
  EXPECT_THAT(import_text("name,routed_prefixes\na,192.0.2.0/24\n").subscribers[0].record.quarantined_bindings(),
              ElementsAre("192.0.2.16/28"));
}

TEST_F(SubscriberImport, ConcurrentCommandCannotRouteAnOverlappingPrefix) {
  bool has_competed = false;
  store_.before_transaction = [&](const Transaction& transaction) {
    if (transaction.writes.size() < 4 || std::exchange(has_competed, true)) return;
    // What another process commits after this one has checked its prefix.
    store_.write_key("/stackbond/v1/provisioning/route_lock", "other");
    store_.write_key("/stackbond/v1/provisioning/routes/192.0.2.0/24", "99");
  };
  EXPECT_THAT([&] { import_text("name,public_key,routed_prefixes\na,{0},192.0.2.16/28\n"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("overlaps 192.0.2.0/24")));
  EXPECT_THAT(client_.list_bundles(), testing::IsEmpty());
}

TEST(CsvExport, NoCellStartsAFormula) {
  EXPECT_EQ(format_csv_row({"=1", "+1", "-1", "@a", "a;b", "=\"x\""}, ';'),
            "'=1;'+1;'-1;'@a;\"a;b\";\"'=\"\"x\"\"\"\n");
}

}  // namespace
}  // namespace stackbond
