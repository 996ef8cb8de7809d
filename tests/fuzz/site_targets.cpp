// The documents between a site and its owner, the text of a profile, and the state files of both.

#include "agent/daemon/controller_files.h"
#include "base/utf8.h"
#include "ledger/quota_counts.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/dhcp_messages.h"

namespace stackbond {
namespace {

const SiteProfile seed_profile{"lte", 1,
                               "routes = ['::/0']\n[[channels]]\ninterface = 'wan1'\nkind = 'cellular'\ncarrier = 'é'\n"
                               "quota_gb = 1\nquota_reserve_gb = 0.5\nquota_reset_day = 31\nover_quota = 'off'\n"};
// 2027-01-31.
constexpr uint32_t seed_day = 20849;
const QuotaCount seed_count{"wan1", seed_day, 900'000'000, 1'000'000'000};

class FuzzedRouter final : private AgentListener, private SiteHost {
 public:
  FuzzedRouter(const ProfileRecord& profile_record, const QuotaRecords& quota_records)
      : controller_({.options = {.channel_policies = {ChannelPolicy::normal}}, .uplinks = {{.interface = "wan0"}}},
                    profile_record, quota_records, TimePoint()),
        agent_(controller_.get_config().options, pool_, *this, random_) {}

  void apply_settings(ByteView document) {
    controller_.handle_settings(document);
    for (const Duration time : {0s, 1s, 61s})
      STACKBOND_CHECK(controller_.poll(agent_, *this, TimePoint(time)) > TimePoint(time));
    const QuotaRecords records = controller_.list_quota_records(/*is_exact=*/true);
    STACKBOND_CHECK(parse_quota_records(BundleId{1}, Key{1},
                                        ConfigFile("state", format_quota_records(BundleId{1}, Key{1}, records))) ==
                    records);
  }

 private:
  MutableByteView append_datagram(ChannelIndex /*channel*/, size_t /*size*/) override { return {}; }
  void deliver_packet(SequenceNumber /*sequence*/, ByteView /*packet*/) override {}
  void skip_packets(SequenceRange /*range*/, LossReason /*reason*/) override {}
  void handle_session_started(const SubscriberAddresses& /*addresses*/) override {}
  void handle_session_ended() override {}
  void apply_config(const AgentConfig& config) override { STACKBOND_CHECK(config.uplinks.size() <= max_channel_count); }
  std::optional<InterfaceCounter> read_interface_counter(const std::string& /*interface*/) override {
    return InterfaceCounter{1, counted_bytes_ += 1000};
  }
  WallSeconds read_wall_clock() override { return std::chrono::sys_days(std::chrono::days(seed_day)); }

  uint64_t counted_bytes_ = 0;
  PacketPool pool_{size_t{1} << 20};
  SeededRandom random_{1};
  SiteController controller_;
  Agent agent_;
};

void run_site_status_input(ByteView input) {
  const std::optional<SiteStatus> status = parse_site_status(input);
  if (!status) return;
  const Bytes document = encode_document(*status);
  STACKBOND_CHECK(document.size() < 2048 && parse_site_status(document) == status);
  STACKBOND_CHECK(to_printable_utf8(status->profile.error) == status->profile.error);
  std::vector<QuotaCount> counts;
  for (const QuotaStatus& quota : status->quotas) counts.push_back(quota.count);
  ledger::BundleRecord record;
  merge_quota_counts(counts, std::chrono::sys_days(std::chrono::days(seed_day)), record);
  // A string that is not UTF-8 would make the subscriber's record unreadable.
  STACKBOND_CHECK(ledger::BundleRecord().ParseFromString(record.SerializeAsString()) && record.ByteSizeLong() < 512);
  STACKBOND_CHECK(list_quota_alerts({}, record).size() <= max_channel_count);
}

std::vector<Bytes> make_site_status_seeds() {
  return {encode_document(SiteStatus{{5},
                                     {ProfileId{1}, ProfileState::failed, "cause"},
                                     {{"dsl", "é", 900, 3}},
                                     {{seed_count}},
                                     {2, 100},
                                     dhcp::site_prefix,
                                     {1, 900}})};
}

void run_site_state_input(ByteView input) {
  try {
    const ConfigFile file("state", to_byte_string(input));
    const bool is_profile = file.get_root().find("subscriber_id").has_value();
    FuzzedRouter(is_profile ? parse_profile_record(BundleId{1}, file) : ProfileRecord{seed_profile},
                 is_profile ? QuotaRecords() : parse_quota_records(BundleId{1}, Key{1}, file))
        .apply_settings(encode_document(SiteSettings{seed_profile}));
  } catch (const ConfigError& error) {
    STACKBOND_CHECK(*error.what() != '\0');
  }
}

std::vector<Bytes> make_site_state_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string& text :
       {format_profile_record(BundleId{1}, {seed_profile, ProfileResult{ProfileId{3}}}),
        format_quota_records(BundleId{1}, Key{1}, {{"wan1", {5, WallSeconds(seed_day * 86'400s), {1, 2}}}})})
    seeds.emplace_back(text.begin(), text.end());
  return seeds;
}

void run_dhcp_input(ByteView input) {
  PrefixDelegator delegator(dhcp::server_id, {}, TimePoint());
  for (const uint8_t lease_length : std::array<uint8_t, 3>{60, 60, 64}) {
    delegator.set_prefix(dhcp::site_prefix, lease_length);
    STACKBOND_CHECK(delegator.handle_message(input, dhcp::router_address, TimePoint()).value_or(Bytes()).size() < 1232);
    for (const PrefixLease& lease : delegator.get_record().leases) {
      const uint64_t offset = lease.prefix.address.get_word(0) - dhcp::site_prefix.first_subnet;
      STACKBOND_CHECK(lease.prefix.length == lease_length && offset > 0 && offset < 256);
    }
  }
}

std::vector<Bytes> make_dhcp_seeds() {
  const IpPrefix prefix = make_ipv6_prefix(dhcp::site_prefix.first_subnet + 16, 60);
  return {dhcp::make_message(dhcp::solicit, 1, {}), dhcp::make_message(dhcp::renew, 1, prefix)};
}

}  // namespace

std::vector<FuzzTarget> list_site_targets() {
  const auto run_profile_input = [](ByteView input) {
    if (input.size() > max_profile_size) return;
    FuzzedRouter({}, {}).apply_settings(
        encode_document(SiteSettings{SiteProfile{"lte", 1, to_byte_string(input)}, {seed_count}}));
  };
  return {{"site_status", run_site_status_input, make_site_status_seeds},
          {"site_settings", [](ByteView input) { FuzzedRouter({}, {}).apply_settings(input); },
           [] {
             return std::vector<Bytes>{
                 encode_document(SiteSettings{seed_profile, {seed_count}}),
                 encode_document(SiteSettings{{}, {}, dhcp::site_prefix, SpeedStep{1, 0, true, 1000, 300}})};
           }},
          {"profile_text", run_profile_input,
           [] { return std::vector<Bytes>{Bytes(seed_profile.text.begin(), seed_profile.text.end())}; }},
          {"site_state_files", run_site_state_input, make_site_state_seeds},
          {"dhcp_request", run_dhcp_input, make_dhcp_seeds}};
}

}  // namespace stackbond
