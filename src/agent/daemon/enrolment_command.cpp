#include "agent/daemon/enrolment_command.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <net/if.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <deque>

#include "agent/daemon/agent_config.h"
#include "agent/daemon/agent_config_text.h"
#include "agent/daemon/policy_routing.h"
#include "agent/daemon/server_resolver.h"
#include "agent/daemon/uplink_state.h"
#include "base/standard_error.h"
#include "net/datagram_stream.h"
#include "net/files.h"
#include "net/signals.h"
#include "net/udp_endpoint.h"
#include "wire/enrolment.h"

namespace stackbond {
namespace {

constexpr Duration enrolment_repeat_interval = 250ms;
// The requests that one uplink and server get in a row. A cookie takes three, and a satellite's round trip three more.
constexpr size_t repeats_per_path = 8;
// The next uplink or address family starts after this many repeats, so that a working one is usually the last to start.
constexpr size_t repeats_per_dialer_start = 2;
// Above every table that an agent's first_routing_table can select, and before the rule of the main table.
constexpr uint32_t first_enrolment_table = 32'100;

struct EnrolmentArguments {
  std::string token;
  std::vector<std::string> interfaces;
  std::string directory = "/etc/stackbond";
  int timeout_s = 60;
};

// Repeats a request on one uplink, to each of the group's addresses of one family in turn, first over UDP and then
// over TCP.
class EnrolmentDialer {
 public:
  struct Environment {
    SystemRandom random;
    EventLoop loop;
    UdpReceiver receiver;
    std::optional<EnrolmentResult> result;
  };

  EnrolmentDialer(Environment& environment, const EnrolmentToken& token, const KeyPair& keys, std::string interface,
                  bool is_ipv4)
      : environment_(environment),
        request_(token, keys, environment.random),
        uplink_{.interface = std::move(interface)},
        is_ipv4_(is_ipv4),
        server_index_(environment.random.generate_uint64()) {}

  // Returns false if the uplink cannot dial any address of `lists`.
  bool send_request(AddressLists lists, TimePoint now) {
    for (std::vector<SocketAddress>& list : lists)
      std::erase_if(list, [this](const SocketAddress& server) { return server.address.is_ipv4() != is_ipv4_; });
    std::erase(lists, std::vector<SocketAddress>());
    const unsigned interface_index = if_nametoindex(uplink_.interface.c_str());
    if (lists.empty() || interface_index == 0) return false;
    const size_t repeat_index = send_count_++ % (2 * repeats_per_path);
    if (repeat_index == 0) {
      const std::vector<SocketAddress>& list = lists[server_index_ % lists.size()];
      server_ = list[server_index_++ / lists.size() % list.size()];
    }
    const std::optional<IpAddress> source =
        is_ipv4_ ? IpAddress::from_ipv4(0) : find_ipv6_source(read_uplink_state(uplink_), server_);
    try {
      if (repeat_index == 0) open_endpoint(source.value_or(IpAddress{}), interface_index);
      if (repeat_index == repeats_per_path) connect_stream(source.value_or(IpAddress{}), interface_index);
    } catch (const std::runtime_error& error) {
      spdlog::debug("{}", error.what());
    }
    if (repeat_index >= repeats_per_path && stream_) {
      stream_->send_datagram(request_.make_request());
      stream_->flush();
    } else if (endpoint_) {
      endpoint_->get_sender().send_datagram({{}, server_}, request_.make_request());
      endpoint_->flush(now);
    }
    return source.has_value();
  }

 private:
  void open_endpoint(const IpAddress& source, unsigned interface_index) {
    UdpSocket socket({.local_address = {source}, .interface_index = interface_index});
    if (endpoint_) environment_.loop.remove_descriptor(endpoint_->get_socket().get_descriptor());
    endpoint_ = std::make_shared<UdpEndpoint>(std::move(socket));
    environment_.loop.add_reader(endpoint_->get_socket().get_descriptor(), [this, endpoint = endpoint_] {
      return endpoint->receive_datagrams(
          environment_.receiver, repeats_per_path,
          [this](const ReceivedDatagram& datagram, TimePoint) { handle_reply(datagram.payload); });
    });
  }

  void connect_stream(const IpAddress& source, unsigned interface_index) {
    stream_.reset();
    stream_.emplace(environment_.loop, connect_channel_socket(source, interface_index, server_),
                    DatagramStream::Handlers{std::bind_front(&EnrolmentDialer::handle_reply, this)});
  }

  void handle_reply(ByteView datagram) {
    const std::optional<EnrolmentResult> result = request_.handle_datagram(datagram);
    if (result && environment_.result.value_or(EnrolmentResult::unavailable) == EnrolmentResult::unavailable)
      environment_.result = result;
  }

  Environment& environment_;
  EnrolmentRequest request_;
  UplinkConfig uplink_;
  bool is_ipv4_;
  // It starts at a random value, so that a repeat of the command tries other addresses.
  uint64_t server_index_;
  SocketAddress server_;
  std::shared_ptr<UdpEndpoint> endpoint_;
  std::optional<DatagramStream> stream_;
  size_t send_count_ = 0;
};

// Dials on all uplinks and in both address families at once. Its policy routing lets the replies pass a strict
// reverse-path filter.
class EnrolmentClient {
 public:
  EnrolmentClient(const EnrolmentToken& token, const KeyPair& keys, const AgentConfig& config)
      : policy_routing_(config, /*device_index=*/0), resolver_(token.server, config.uplinks, environment_.loop, [] {}) {
    environment_.loop.add_descriptor(policy_routing_.get_descriptor(), [this] { policy_routing_.refresh_tables(); });
    // The exception removes the routes and rules.
    environment_.loop.add_descriptor(termination_signals_.get(),
                                     [] { throw std::runtime_error("interrupted by a signal; repeat this command"); });
    for (const UplinkConfig& uplink : config.uplinks) {
      for (const bool is_ipv4 : {true, false})
        dialers_.emplace_back(environment_, token, keys, uplink.interface, is_ipv4);
    }
  }

  // Returns `unavailable` or nothing if no final result has arrived at `deadline`.
  std::optional<EnrolmentResult> exchange_datagrams(TimePoint deadline) {
    TimePoint send_time = distant_past;
    for (TimePoint now = read_monotonic_clock(); now < deadline; now = read_monotonic_clock()) {
      if (environment_.result && environment_.result != EnrolmentResult::unavailable) break;
      if (now >= send_time && !resolver_.get_address_lists().empty()) {
        send_requests(now);
        send_time = now + enrolment_repeat_interval;
      }
      environment_.loop.run_once(std::min(
          {deadline, resolver_.poll(now), policy_routing_.poll(now), send_time > now ? send_time : no_deadline}));
    }
    return environment_.result;
  }

 private:
  void send_requests(TimePoint now) {
    size_t remaining_count = 1 + round_count_++ / repeats_per_dialer_start;
    for (EnrolmentDialer& dialer : dialers_) {
      if (dialer.send_request(resolver_.get_address_lists(), now) && --remaining_count == 0) return;
    }
  }

  FileDescriptor termination_signals_ = open_termination_signals();
  PolicyRouting policy_routing_;
  EnrolmentDialer::Environment environment_;
  ServerResolver resolver_;
  std::deque<EnrolmentDialer> dialers_;
  size_t round_count_ = 0;
};

const char* describe_refusal(EnrolmentResult result) {
  switch (result) {
    case EnrolmentResult::used_token:
      return "another site has used the token";
    case EnrolmentResult::expired_token:
      return "the token has expired";
    case EnrolmentResult::removed_subscriber:
      return "the token's subscriber was removed";
    default:
      return "the token is unknown, or a newer one has replaced it";
  }
}

// The packaged service runs as the user stackbond.
void write_service_file(const std::filesystem::path& path, const std::string& text) {
  const passwd* const user = geteuid() == 0 ? getpwnam("stackbond") : nullptr;
  write_file_atomically(path, text,
                        user != nullptr ? std::optional(FileOwner{user->pw_uid, user->pw_gid}) : std::nullopt);
}

void enrol_site(const EnrolmentArguments& arguments) {
  const std::optional<EnrolmentToken> token = EnrolmentToken::parse(arguments.token);
  if (!token) throw CLI::ValidationError("TOKEN", "it is incomplete or mistyped");
  const std::filesystem::path directory = std::filesystem::absolute(arguments.directory);
  const std::filesystem::path config_path = directory / "agent.toml";
  const std::filesystem::path key_path = directory / "site.key";
  if (exists(config_path)) throw std::runtime_error(config_path.string() + " exists; delete it to enrol again");
  for (const std::string& name : arguments.interfaces) {
    if (if_nametoindex(name.c_str()) == 0) print_to_standard_error("warning: interface {} does not exist\n", name);
  }
  // The key is on the disk before the group knows it, so that a repeat after a crash or a lost reply has the same one.
  const std::filesystem::path pending_key_path =
      directory /
      fmt::format("enrolment-{:.16}.key", absl::BytesToHexString(to_byte_string(hash_enrolment_secret(token->secret))));
  create_private_directory(directory);
  if (!exists(pending_key_path))
    write_file_atomically(pending_key_path, encode_key(SystemRandom().generate_array<sizeof(Key)>()) + '\n');
  const KeyPair keys = KeyPair::from_private_key(read_key_file(pending_key_path));
  AgentConfigValues values{token->subscriber_id,
                           token->group_public_key,
                           token->server,
                           pending_key_path.string(),
                           {*IpPrefix::parse("0.0.0.0/0"), *IpPrefix::parse("::/0")},
                           arguments.interfaces};
  // A mistake in the arguments must not use up the token.
  AgentConfig config = read_agent_config(ConfigFile(config_path, format_agent_config(values)));
  config.first_routing_table = first_enrolment_table;

  const std::optional<EnrolmentResult> result =
      EnrolmentClient(*token, keys, config)
          .exchange_datagrams(read_monotonic_clock() + std::chrono::seconds(arguments.timeout_s));
  if (!result &&
      std::ranges::none_of(arguments.interfaces, [](const auto& name) { return if_nametoindex(name.c_str()) != 0; }))
    throw std::runtime_error("none of the interfaces in --interface exists; `ip link` lists them");
  if (result.value_or(EnrolmentResult::unavailable) == EnrolmentResult::unavailable) {
    throw std::runtime_error(fmt::format("{} {} within {} s; repeat this command", token->server.to_string(),
                                         result ? "did not reach its ledger" : "did not answer", arguments.timeout_s));
  }
  if (result == EnrolmentResult::enrolled) {
    values.private_key_file = key_path.string();
    write_service_file(key_path, encode_key(keys.private_key) + '\n');
    write_service_file(config_path, format_agent_config(values));
  }
  std::filesystem::remove(pending_key_path);
  if (result != EnrolmentResult::enrolled)
    throw std::runtime_error(
        fmt::format("the group refused with {}: {}", get_name(*result), describe_refusal(*result)));
  fmt::print("Enrolled as subscriber {}, and wrote {}.\n", to_underlying(token->subscriber_id), config_path.string());
}

}  // namespace

void add_enrolment_command(CLI::App& parser) {
  const auto arguments = std::make_shared<EnrolmentArguments>();
  CLI::App& command =
      *parser.add_subcommand("enrol", "Register a new key with a one-time token, and write the configuration");
  command.add_option("TOKEN", arguments->token, "From `stackbondctl subscriber token`")->required();
  command.add_option("--interface", arguments->interfaces, "An uplink of the site; repeat it for each channel")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--directory", arguments->directory, "For agent.toml and site.key")->capture_default_str();
  command.add_option("--timeout", arguments->timeout_s, "Seconds to wait for the group")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  command.callback([arguments] { enrol_site(*arguments); });
}

}  // namespace stackbond
