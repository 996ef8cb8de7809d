// The parsers of IP packets and of the files that users write.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "agent/daemon/agent_config.h"
#include "agent/daemon/outage_timer.h"
#include "gateway/daemon/gateway_config.h"
#include "gateway/forwarding/address_table.h"
#include "gateway/forwarding/fenced_bundle.h"
#include "lab/checker/history_file.h"
#include "lab/scenario/scenario.h"
#include "multilink/ip_packet.h"
#include "provisioning/csv.h"
#include "provisioning/subscriber_csv.h"
#include "server/daemon/server_config.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/buffered_io.h"
#include "tests/support/temporary_directory.h"
#include "wire/channel_report.h"
#include "wire/channel_transport.h"
#include "wire/enrolment.h"
#include "wire/geneve.h"

namespace stackbond {
namespace {

Bytes to_bytes(std::string_view text) { return {text.begin(), text.end()}; }

// Any exception but `Error` ends the run.
template <typename Error, typename Function>
void allow_error(const Function& function) {
  try {
    function();
  } catch (const Error& error) {
    STACKBOND_CHECK(*error.what() != '\0');
  }
}

void run_packet_input(ByteView input) {
  const auto datagram = parse_geneve_datagram(input);
  const ByteView view = datagram ? datagram->packet : input;
  Bytes packet(view.begin(), view.end());
  const uint64_t hash = identify_flow(packet).hash;
  mark_congestion(packet);
  STACKBOND_CHECK(identify_flow(packet).hash == hash);
  const CounterWriter writer;
  FencedBundle bundle{.counters = BundleCounters(writer)};
  BufferedCorePort core_port;
  AddressTable<FencedBundle> table(core_port);
  table.set_routed_prefixes(std::array<std::string, 3>{"10.0.0.0/8", "2001:db8::/32", to_byte_string(input)}, bundle);
  STACKBOND_CHECK(*table.find_destination_entry(packet) == nullptr);
  std::ignore = table.find_routed_destination(packet);
  std::ignore = table.has_routed_source(packet, bundle);
}

std::vector<Bytes> make_packet_seeds() {
  std::vector<Bytes> seeds;
  for (const char* text : {"10.0.0.1", "2001:db8::1"}) {
    const Bytes packet = make_ip_packet(*IpAddress::parse(text), *IpAddress::parse(text));
    const GeneveDatagram datagram{GenevePosition(), packet};
    write_geneve_datagram(datagram, seeds.emplace_back(get_geneve_size(datagram)));
  }
  return seeds;
}

void run_csv_input(ByteView input) {
  const std::string text = to_byte_string(input);
  for (const char separator : {',', ';'}) {
    std::istringstream stream(text);
    allow_error<std::invalid_argument>([&] { read_subscriber_csv(stream, "input", {separator}); });
  }
  // No exported cell starts a formula.
  const std::string line = format_csv_row({text}, ',');
  STACKBOND_CHECK(std::string_view("=+-@").find(line[line[0] == '"' ? 1 : 0]) == std::string_view::npos);
}

std::vector<Bytes> make_csv_seeds() {
  return {
      to_bytes(fmt::format("\xef\xbb\xbfName,public_key,address,routed_prefixes,down_mbps,up_mbps,suspended\r\n"
                           "a,{},10.0.0.2,\"192.0.2.0/28, 2001:db8::/56\",2.5,unlimited,yes\r\n,,\r\n",
                           encode_key({9})))};
}

const EnrolmentToken seed_token{BundleId{1}, {2}, KeyPair::from_private_key({3}).public_key, {"a.test", 4700}};

// The input is a token, and a reply to a site that enrols.
void run_enrolment_input(ByteView input) {
  if (const auto token = EnrolmentToken::parse(to_byte_string(input)))
    STACKBOND_CHECK(EnrolmentToken::parse(token->to_string()).value().secret == token->secret);
  SeededRandom random(1);
  STACKBOND_CHECK(!EnrolmentRequest(seed_token, KeyPair::from_private_key({4}), random).handle_datagram(input));
}

std::vector<Bytes> make_enrolment_seeds() {
  return {to_bytes(seed_token.to_string()), make_datagram({.type = DatagramType::cookie_challenge}, Bytes(8)),
          make_datagram({.type = DatagramType::join_response}, Bytes(noise_response_overhead + 1))};
}

// The directory of the configuration files, which holds the one key file that they may name.
const std::filesystem::path& get_config_directory() {
  static const TemporaryDirectory directory;
  if (!std::filesystem::exists(directory / "key")) write_key_file(directory / "key", Key{1});
  return directory.get_path();
}

void run_config_input(ByteView input) {
  const std::string text = to_byte_string(input);
  std::ignore = std::tuple(IpPrefix::parse(text), HostAndPort::parse(text), SeedBid::parse(text), decode_key(text));
  // The input must not choose which files are opened.
  for (const char* word : {"file", "trace", "\\"}) {
    if (absl::StrContains(text, word)) return;
  }
  const std::filesystem::path path = get_config_directory() / "input.toml";
  const auto read_config = [&](const auto& read, const std::string& key_lines) {
    allow_error<ConfigError>([&] { read(ConfigFile(path, key_lines + text)); });
  };
  read_config(read_agent_config, "private_key_file = 'key'\n");
  read_config(read_gateway_config, "group_key_file = 'key'\n");
  read_config(read_server_config, "group_key_file = 'key'\nidentity_key_file = 'key'\n");
}

std::vector<Bytes> make_config_seeds() {
  const std::string common = "version = 1\nid = 1\nname = 'a'\n";
  const std::string ledger = "[ledger]\nendpoints = ['192.0.2.9:2379']\n";
  return {to_bytes(
              fmt::format("version = 1\nsubscriber_id = 1\ngroup_public_key = '{}'\nserver = 'a.test:1'\n"
                          "routes = ['::/0']\ngap_timeout_ms = 500\n[[channels]]\ninterface = 'a'\npolicy = 'backup'\n",
                          encode_key({9}))),
          to_bytes(common + "trunk_address = '192.0.2.1:1'\n" + ledger + "[core_port]\nkind = 'tun'\ndevice = 'a'\n"),
          to_bytes(common +
                   "published_addresses = ['[2001:db8::1]:1']\ncontrol_address = '192.0.2.1:2'\n"
                   "tunnel_address = '192.0.2.1:3'\nseed_bid = 'offload'\nworkers = 2\n" +
                   ledger)};
}

void run_lab_input(ByteView input) {
  struct : lab::EventSink {
    void record_event(const lab::Event& /*event*/) override {}
  } sink;
  const std::string text = to_byte_string(input);
  std::istringstream stream(text);
  allow_error<std::runtime_error>([&] { lab::replay_events(stream, 4, sink); });
  if (absl::StrContains(text, "trace") || absl::StrContains(text, "\\")) return;
  allow_error<ConfigError>([&] { lab::parse_scenario("input.toml", text); });
}

std::vector<Bytes> make_lab_seeds() {
  std::string history;
  lab::append_event({}, history);
  lab::append_end_marker(history);
  std::vector<Bytes> seeds{to_bytes(history)};
  for (const auto& entry : std::filesystem::directory_iterator(STACKBOND_SOURCE_DIRECTORY "/lab/scenarios")) {
    seeds.push_back(to_bytes((std::ostringstream() << std::ifstream(entry.path()).rdbuf()).str()));
  }
  return seeds;
}

void run_channel_report_input(ByteView input) {
  const std::vector<ReportedChannel> channels = parse_channel_report(input);
  STACKBOND_CHECK(parse_channel_report(encode_channel_report(channels)) == channels);
  for (const ReportedChannel& channel : channels)
    STACKBOND_CHECK(std::ranges::all_of(channel.uplink_name, absl::ascii_isgraph));
}

std::vector<Bytes> make_channel_report_seeds() {
  return {encode_channel_report(std::vector<ReportedChannel>{{"wan0"}, {"2001:db8::1", ChannelFailure::no_address}})};
}

// The first byte selects the size of the reads, on which the result must not depend.
void run_channel_stream_input(ByteView input) {
  if (input.empty()) return;
  const ByteView stream = input.subspan(1);
  const auto parse_stream = [&](size_t read_size) {
    DatagramStreamParser parser;
    std::pair<bool, std::vector<Bytes>> result(true, {});
    for (size_t offset = 0; result.first && offset < stream.size(); offset += read_size) {
      result.first =
          parser.parse_data(stream.subspan(offset, std::min(read_size, stream.size() - offset)),
                            [&](ByteView datagram) { result.second.emplace_back(datagram.begin(), datagram.end()); });
    }
    return result;
  };
  const auto result = parse_stream(input[0] + 1);
  STACKBOND_CHECK(result == parse_stream(stream.size()));
  STACKBOND_CHECK(result.second.empty() || parse_stream_selector(stream.first(stream_selector_size)).has_value());
  for (const Bytes& datagram : result.second) {
    STACKBOND_CHECK(datagram.size() >= channel_header_size && datagram.size() <= max_channel_datagram_size);
    if (const auto pong = make_pong(datagram)) STACKBOND_CHECK(pong->size() == datagram.size() && !make_pong(*pong));
  }
}

std::vector<Bytes> make_channel_stream_seeds() {
  Bytes seed{2};
  const PingDatagram ping = make_ping(BundleId{1}, 2);
  for (int count = 0; count < 3; ++count) std::ranges::copy(encode_to_bytes(ByteView(ping)), std::back_inserter(seed));
  return {seed};
}

void run_outage_record_input(ByteView input) {
  allow_error<ConfigError>([&] {
    const OutageTimer timer(parse_outage_record(ConfigFile("stackbond0.state", to_byte_string(input))), TimePoint());
    STACKBOND_CHECK(timer.get_fallback_time() > TimePoint());
  });
}

std::vector<Bytes> make_outage_record_seeds() {
  return {to_bytes("fallback_delay_s = 30\nis_refused = false\nipv6_address = '2001:db8::1'\n")};
}

}  // namespace

std::vector<FuzzTarget> list_format_targets() {
  return {{"ip_packet", run_packet_input, make_packet_seeds},
          {"channel_report", run_channel_report_input, make_channel_report_seeds},
          {"channel_stream", run_channel_stream_input, make_channel_stream_seeds},
          {"outage_record", run_outage_record_input, make_outage_record_seeds},
          {"subscriber_csv", run_csv_input, make_csv_seeds},
          {"enrolment", run_enrolment_input, make_enrolment_seeds},
          {"configuration", run_config_input, make_config_seeds},
          {"lab_files", run_lab_input, make_lab_seeds}};
}

}  // namespace stackbond
