#include "agent/daemon/enrolment_command.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <net/if.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <map>

#include "agent/daemon/agent_config.h"
#include "agent/daemon/agent_config_text.h"
#include "agent/daemon/server_resolver.h"
#include "base/standard_error.h"
#include "net/datagram_stream.h"
#include "net/files.h"
#include "net/udp_endpoint.h"
#include "wire/enrolment.h"

namespace stackbond {
namespace {

constexpr Duration enrolment_repeat_interval = 250ms;
// The requests that one uplink and server get in a row. A cookie takes three, and a satellite's round trip three more.
constexpr size_t repeats_per_path = 8;

struct EnrolmentArguments {
  std::string token;
  std::vector<std::string> interfaces;
  std::string directory = "/etc/stackbond";
  int timeout_s = 60;
};

// Repeats a request on each uplink and to each address of the group in turn, first over UDP and then over TCP.
class EnrolmentClient {
 public:
  EnrolmentClient(const EnrolmentToken& token, const KeyPair& keys, const std::vector<std::string>& interfaces)
      : request_(token, keys, random_), resolver_(token.server, loop_, [] {}), interfaces_(interfaces) {}

  // Returns `unavailable` or nothing if no final result has arrived at `deadline`.
  std::optional<EnrolmentResult> exchange_datagrams(TimePoint deadline) {
    TimePoint send_time = distant_past;
    for (TimePoint now = read_monotonic_clock(); now < deadline; now = read_monotonic_clock()) {
      if (result_ && result_ != EnrolmentResult::unavailable) break;
      if (now >= send_time && !resolver_.get_addresses().empty()) {
        send_request(now);
        send_time = now + enrolment_repeat_interval;
      }
      loop_.run_once(std::min({deadline, resolver_.poll(now), send_time > now ? send_time : no_deadline}));
    }
    return result_;
  }

 private:
  void send_request(TimePoint now) {
    const std::vector<SocketAddress>& addresses = resolver_.get_addresses();
    const size_t path_index = send_count_ / (2 * repeats_per_path);
    const size_t repeat_index = send_count_++ % (2 * repeats_per_path);
    const SocketAddress& address = addresses[path_index / interfaces_.size() % addresses.size()];
    const unsigned interface_index = if_nametoindex(interfaces_[path_index % interfaces_.size()].c_str());
    if (interface_index == 0) return;
    const IpAddress wildcard = address.address.is_ipv4() ? IpAddress::from_ipv4(0) : IpAddress{};
    if (repeat_index == repeats_per_path) connect_stream(wildcard, interface_index, address);
    if (repeat_index >= repeats_per_path && stream_) {
      stream_->send_datagram(request_.make_request());
      return stream_->flush();
    }
    std::unique_ptr<UdpEndpoint>& endpoint = endpoints_[{interface_index, wildcard}];
    if (!endpoint) {
      endpoint =
          std::make_unique<UdpEndpoint>(UdpSocket({.local_address = {wildcard}, .interface_index = interface_index}));
      loop_.add_reader(endpoint->get_socket().get_descriptor(),
                       [this, &source = *endpoint] { return read_replies(source); });
    }
    endpoint->get_sender().send_datagram({{}, address}, request_.make_request());
    endpoint->flush(now);
  }

  bool read_replies(const UdpEndpoint& endpoint) {
    return endpoint.receive_datagrams(receiver_, repeats_per_path, [this](const ReceivedDatagram& datagram, TimePoint) {
      handle_reply(datagram.payload);
    });
  }

  void connect_stream(const IpAddress& source, unsigned interface_index, const SocketAddress& server) {
    stream_.reset();
    try {
      stream_.emplace(loop_, connect_channel_socket(source, interface_index, server),
                      DatagramStream::Handlers{std::bind_front(&EnrolmentClient::handle_reply, this)});
    } catch (const std::system_error& error) {
      spdlog::debug("{}", error.what());
    }
  }

  void handle_reply(ByteView datagram) {
    const std::optional<EnrolmentResult> result = request_.handle_datagram(datagram);
    if (result && result_.value_or(EnrolmentResult::unavailable) == EnrolmentResult::unavailable) result_ = result;
  }

  SystemRandom random_;
  EnrolmentRequest request_;
  EventLoop loop_;
  UdpReceiver receiver_;
  ServerResolver resolver_;
  const std::vector<std::string>& interfaces_;
  // By interface index and address family.
  std::map<std::pair<unsigned, IpAddress>, std::unique_ptr<UdpEndpoint>> endpoints_;
  std::optional<DatagramStream> stream_;
  size_t send_count_ = 0;
  std::optional<EnrolmentResult> result_;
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
  write_file_atomically(path, text);
  const passwd* const user = geteuid() == 0 ? getpwnam("stackbond") : nullptr;
  if (user != nullptr)
    check_system_call(chown(path.c_str(), user->pw_uid, user->pw_gid), "cannot chown " + path.string());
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
  read_agent_config(ConfigFile(config_path, format_agent_config(values)));

  const std::optional<EnrolmentResult> result =
      EnrolmentClient(*token, keys, arguments.interfaces)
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
