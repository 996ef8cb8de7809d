#include "api/http_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <list>
#include <thread>

#include "base/standard_error.h"
#include "base/time.h"
#include "net/socket_calls.h"
#include "operations/report.h"

namespace stackbond::ctl {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

// Most of them wait for one batch of changes.
constexpr size_t api_thread_count = 64;
// For the next request of a connection, including its transfer.
constexpr Duration api_request_timeout = 30s;
// A list of all subscribers takes this long at 10 Mbit/s.
constexpr Duration api_response_timeout = 120s;
// Closing a socket with unread data resets it, and the client would then miss the response.
constexpr Duration api_linger_timeout = 5s;
constexpr Duration accept_retry_delay = 100ms;

class HttpSession;

// What the sessions share. Only the I/O thread changes it.
struct SessionEnvironment {
  HttpService::Handler handle_request;
  std::optional<asio::thread_pool> handler_threads;
  // Those that wait for their client, longest first.
  std::list<HttpSession*> waiting_sessions;
  size_t session_count = 0;
};

ApiRequest convert_request(http::request<http::string_body> message, const IpAddress& client_address) {
  ApiRequest request{std::string(message.method_string()), std::string(message.target())};
  const size_t query_index = std::min(request.target.find('?'), request.target.size());
  request.path = httplib::detail::decode_url(request.target.substr(0, query_index), /*convert_plus_to_space=*/false);
  const std::string query = request.target.substr(std::min(query_index + 1, request.target.size()));
  for (const auto parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    request.parameters.emplace(httplib::detail::decode_url(parts.first, /*convert_plus_to_space=*/true),
                               httplib::detail::decode_url(parts.second, /*convert_plus_to_space=*/true));
  }
  for (const auto& field : message) {
    std::string& value = request.headers[absl::AsciiStrToLower(std::string(field.name_string()))];
    value += (value.empty() ? "" : ", ") + std::string(field.value());
  }
  request.body = std::move(message.body());
  request.client_address = client_address;
  return request;
}

// It precedes the read by the length of a pause of this process.
TimePoint read_arrival_time(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  const TimePoint now = read_monotonic_clock();
  check_system_call(getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return now - std::chrono::milliseconds(info.tcpi_last_data_recv);
}

bool has_peer_closed(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

// Returns nothing if the connection has failed or ended.
std::optional<ApiResponse> describe_read_error(const beast::error_code& error) {
  if (error == http::error::body_limit)
    return make_error_response(413, fmt::format("the body exceeds {} bytes", HttpService::max_body_size));
  if (error == http::error::header_limit || error == http::error::buffer_overflow)
    return make_error_response(431, fmt::format("the headers exceed {} bytes", HttpService::max_head_size));
  if (error.category() != make_error_code(http::error::bad_method).category() || error == http::error::end_of_stream)
    return std::nullopt;
  return make_error_response(400, "the request is not HTTP: " + error.message());
}

ApiResponse call_handler(const HttpService::Handler& handle_request, const ApiRequest& request) {
  try {
    return handle_request(request);
  } catch (const std::exception& error) {
    return make_error_response(500, error.what());
  }
}

// One connection. Each pending operation keeps it alive.
class HttpSession : public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(Tcp::socket socket, const IpAddress& client_address, asio::ssl::context* tls,
              SessionEnvironment& environment)
      : environment_(environment), client_address_(client_address), stream_(std::move(socket)) {
    ++environment_.session_count;
    if (tls != nullptr) tls_stream_.emplace(stream_, *tls);
  }
  HttpSession(const HttpSession&) = delete;
  HttpSession& operator=(const HttpSession&) = delete;
  ~HttpSession() {
    stop_waiting();
    --environment_.session_count;
  }

  void start() {
    if (!tls_stream_) return read_head();
    start_waiting(api_request_timeout);
    tls_stream_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](beast::error_code error) {
      if (!error) self->read_head();
    });
  }

  void close_connection() {
    stop_waiting();
    stream_.close();
  }

 private:
  // One type for all steps, which keeps the library's templates from being compiled once for each.
  using Completion = std::function<void(beast::error_code, size_t)>;

  Completion continue_with(void (HttpSession::*step)()) {
    return [self = shared_from_this(), step](beast::error_code error, size_t /*size*/) {
      if (!error) return (*self.*step)();
      if (std::optional<ApiResponse> response = describe_read_error(error))
        self->write_response(*std::move(response), /*keeps_alive=*/false, /*has_body=*/true);
    };
  }

  void use_stream(const auto& start_operation) {
    tls_stream_ ? start_operation(*tls_stream_) : start_operation(stream_);
  }

  void start_waiting(Duration timeout) {
    stop_waiting();
    waiting_position_ = environment_.waiting_sessions.insert(environment_.waiting_sessions.end(), this);
    stream_.expires_after(timeout);
  }

  void stop_waiting() {
    if (waiting_position_) environment_.waiting_sessions.erase(*std::exchange(waiting_position_, std::nullopt));
  }

  void read_head() {
    start_waiting(api_request_timeout);
    parser_.emplace();
    parser_->header_limit(HttpService::max_head_size);
    parser_->body_limit(HttpService::max_body_size);
    use_stream([this](auto& stream) {
      http::async_read_header(stream, buffer_, *parser_, continue_with(&HttpSession::request_body));
    });
  }

  void request_body() {
    if (!beast::iequals(parser_->get()[http::field::expect], "100-continue")) return read_body();
    response_ = {http::status::continue_, 11};
    send_message(&HttpSession::read_body);
  }

  void read_body() {
    use_stream([this](auto& stream) {
      http::async_read(stream, buffer_, *parser_, continue_with(&HttpSession::run_handler));
    });
  }

  void run_handler() {
    stop_waiting();
    const bool keeps_alive = parser_->get().keep_alive();
    ApiRequest received = convert_request(parser_->release(), client_address_);
    const int descriptor = stream_.socket().native_handle();
    received.arrival_time = read_arrival_time(descriptor);
    received.is_abandoned = [descriptor] { return has_peer_closed(descriptor); };
    auto handle_request = [self = shared_from_this(), keeps_alive, request = std::move(received)]() mutable {
      ApiResponse response = call_handler(self->environment_.handle_request, request);
      const auto executor = self->stream_.get_executor();
      // The last reference to the session must end on the I/O thread.
      asio::post(executor, [session = std::move(self), keeps_alive, has_body = request.method != "HEAD",
                            result = std::move(response)]() mutable {
        session->write_response(std::move(result), keeps_alive, has_body);
      });
    };
    asio::post(*environment_.handler_threads, std::move(handle_request));
  }

  void write_response(ApiResponse result, bool keeps_alive, bool has_body) {
    start_waiting(api_response_timeout);
    response_ = {};
    response_.result(result.status);
    response_.set(http::field::content_type, result.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : result.headers) response_.set(name, value);
    response_.keep_alive(keeps_alive);
    response_.content_length(result.body.size());
    if (has_body) response_.body() = std::move(result.body);
    send_message(keeps_alive ? &HttpSession::finish_response : &HttpSession::end_output);
  }

  void send_message(void (HttpSession::*next_step)()) {
    use_stream([&](auto& stream) { http::async_write(stream, response_, continue_with(next_step)); });
  }

  void finish_response() {
    response_ = {};
    read_head();
  }

  void end_output() {
    beast::error_code error;
    stream_.socket().shutdown(Tcp::socket::shutdown_send, error);
    start_waiting(api_linger_timeout);
    discard_input();
  }

  void discard_input() {
    buffer_.clear();
    stream_.async_read_some(buffer_.prepare(HttpService::max_head_size), continue_with(&HttpSession::discard_input));
  }

  SessionEnvironment& environment_;
  IpAddress client_address_;
  beast::tcp_stream stream_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream_;
  // The parser has no other limit for a chunk's header or the trailers, and it throws for a field of 64 KiB.
  beast::flat_buffer buffer_{2 * HttpService::max_head_size};
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  std::optional<std::list<HttpSession*>::iterator> waiting_position_;
};

std::optional<asio::ssl::context> load_tls_context(const TlsFiles& files) {
  if (files.certificate_file.empty()) return std::nullopt;
  asio::ssl::context context(asio::ssl::context::tls_server);
  context.set_options(asio::ssl::context::no_tlsv1 | asio::ssl::context::no_tlsv1_1);
  beast::error_code error;
  if (context.use_certificate_chain_file(files.certificate_file, error))
    throw std::invalid_argument(fmt::format("{} is no readable certificate in PEM form", files.certificate_file));
  // An encrypted key then fails, instead of prompting.
  context.set_password_callback([](size_t, asio::ssl::context::password_purpose) { return std::string(); });
  if (context.use_private_key_file(files.key_file, asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw std::invalid_argument(
        fmt::format("{} is not the readable, unencrypted key of {}", files.key_file, files.certificate_file));
  }
  return context;
}

IpAddress convert_address(const asio::ip::address& address) {
  return address.is_v4() ? IpAddress::from_ipv4(address.to_v4().to_uint()) : IpAddress{address.to_v6().to_bytes()};
}

}  // namespace

std::string ApiRequest::get_header(const std::string& name) const {
  const auto header = headers.find(name);
  return header != headers.end() ? header->second : "";
}

ApiResponse make_error_response(unsigned status, const std::string& message) {
  ApiResponse response{status, Json{{"error", message}}.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
  if (status == 401) response.headers["www-authenticate"] = R"(Basic realm="stackbond")";
  if (status == 429 || status == 503) response.headers["retry-after"] = "1";
  return response;
}

class HttpService::Impl {
 public:
  Impl(const SocketAddress& address, const TlsFiles& tls, Handler handle_request)
      : environment_{std::move(handle_request)}, tls_(load_tls_context(tls)) {
    try {
      acceptor_ = Tcp::acceptor(io_, {asio::ip::make_address(address.address.to_string()), address.port});
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(fmt::format("cannot listen on {}: {}", address.to_string(), error.code().message()));
    }
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
    environment_.handler_threads.reset();
  }

  void start() {
    environment_.handler_threads.emplace(api_thread_count);
    accept_connection();
    thread_ = std::thread(&Impl::run_io_thread, this);
  }

  [[nodiscard]] SocketAddress get_address() const {
    return {convert_address(acceptor_.local_endpoint().address()), acceptor_.local_endpoint().port()};
  }

 private:
  // An exception releases the last reference to its session, which closes that connection.
  void run_io_thread() {
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::exception& error) {
        print_to_standard_error("closed a connection after an error: {}\n", error.what());
      }
    }
  }

  void accept_connection() {
    acceptor_.async_accept(client_endpoint_, [this](beast::error_code error, Tcp::socket socket) {
      // An error such as a lack of descriptors recurs at once.
      retry_timer_.expires_after(error ? accept_retry_delay : 0ms);
      retry_timer_.async_wait([this](beast::error_code) { accept_connection(); });
      if (!error) start_session(std::move(socket));
    });
  }

  void start_session(Tcp::socket socket) {
    if (environment_.session_count >= std::min(max_connection_count, get_descriptor_limit() / 4)) {
      if (environment_.waiting_sessions.empty()) return;
      environment_.waiting_sessions.front()->close_connection();
    }
    beast::error_code error;
    socket.set_option(Tcp::no_delay(true), error);
    std::make_shared<HttpSession>(std::move(socket), convert_address(client_endpoint_.address()),
                                  tls_ ? &*tls_ : nullptr, environment_)
        ->start();
  }

  // The sessions end with `io_`, and refer to these two.
  SessionEnvironment environment_;
  std::optional<asio::ssl::context> tls_;
  asio::io_context io_{1};
  Tcp::acceptor acceptor_{io_};
  Tcp::endpoint client_endpoint_;
  asio::steady_timer retry_timer_{io_};
  std::thread thread_;
};

HttpService::HttpService(const SocketAddress& address, const TlsFiles& tls, Handler handle_request)
    : impl_(std::make_unique<Impl>(address, tls, std::move(handle_request))) {}

HttpService::~HttpService() = default;

void HttpService::start() { impl_->start(); }

SocketAddress HttpService::get_address() const { return impl_->get_address(); }

}  // namespace stackbond::ctl
