#include "monitoring/http_listener.h"

#include <absl/cleanup/cleanup.h>
#include <httplib.h>

#include <map>
#include <mutex>
#include <thread>

#include "net/tcp_transport.h"

namespace stackbond {
namespace {

constexpr size_t handler_thread_count = 8;
constexpr std::string_view oversized_head_response =
    "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

}  // namespace

class HttpListener::Impl {
 public:
  Impl(const SocketAddress& requested_address, RequestHandler handle_request)
      : handle_request_(std::move(handle_request)),
        transport_(loop_, {std::bind_front(&Impl::handle_data, this), std::bind_front(&Impl::close_connection, this)}),
        // The further one lets handle_data() choose which connection to close.
        address_(transport_.start_listening(requested_address, max_connection_count + 1)) {
    loop_.add_descriptor(notifier_.get_descriptor(), [this] { send_responses(); });
  }

  void start() { thread_ = std::jthread(std::bind_front(&Impl::run_loop, this)); }
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

 private:
  enum class State { receiving, handling, sending };

  struct Connection {
    TimePoint deadline;
    State state = State::receiving;
    std::string head;
  };

  void run_loop(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] { notifier_.notify(); });
    handler_threads_.emplace(handler_thread_count);
    const absl::Cleanup joining = [this] { handler_threads_->shutdown(); };
    while (!stop_token.stop_requested()) loop_.run_once(close_finished_connections());
  }

  void handle_data(StreamId stream_id, ByteView data) {
    Connection& connection =
        connections_.try_emplace(stream_id, Connection{read_monotonic_clock() + transfer_timeout}).first->second;
    if (connections_.size() > std::min(max_connection_count, transport_.get_descriptor_share()))
      return close_connection(choose_replaced_connection());
    if (connection.state != State::receiving) return;
    connection.head += to_byte_string(data.first(std::min(data.size(), max_head_size - connection.head.size())));
    if (connection.head.find("\r\n\r\n") != std::string::npos) {
      connection.state = State::handling;
      connection.deadline = no_deadline;
      handler_threads_->enqueue([this, stream_id, head = std::move(connection.head)] { run_handler(stream_id, head); });
    } else if (connection.head.size() == max_head_size) {
      send_response(stream_id, oversized_head_response);
    }
  }

  // Identifiers ascend, so the last connection is the new one.
  [[nodiscard]] StreamId choose_replaced_connection() const {
    const auto newest = std::prev(connections_.end());
    const auto get_state = [](const auto& entry) { return entry.second.state; };
    for (const State state : {State::receiving, State::sending}) {
      const auto entry = std::ranges::find(connections_.begin(), newest, state, get_state);
      if (entry != newest) return entry->first;
    }
    return newest->first;
  }

  void run_handler(StreamId stream_id, const std::string& head) {
    std::string response = handle_request_(head);
    const std::lock_guard lock(mutex_);
    responses_.emplace(stream_id, std::move(response));
    notifier_.notify();
  }

  void send_responses() {
    const std::lock_guard lock(mutex_);
    notifier_.reset();
    for (const auto& [stream_id, response] : std::exchange(responses_, {})) send_response(stream_id, response);
  }

  void send_response(StreamId stream_id, std::string_view response) {
    connections_.at(stream_id) = {read_monotonic_clock() + transfer_timeout, State::sending};
    std::ranges::copy(response, transport_.append_stream_data(stream_id, response.size()).begin());
    transport_.flush();
  }

  // A request that waits for a thread keeps its entry, so that max_connection_count also bounds that queue.
  void close_connection(StreamId stream_id) {
    transport_.close_stream(stream_id);
    if (connections_.at(stream_id).state != State::handling) connections_.erase(stream_id);
  }

  // Returns the next deadline.
  TimePoint close_finished_connections() {
    const TimePoint now = read_monotonic_clock();
    TimePoint deadline = no_deadline;
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      const auto& [stream_id, connection] = *entry++;
      const bool is_sent = connection.state == State::sending && transport_.get_backlog_size(stream_id) == 0;
      if (is_sent || now >= connection.deadline) {
        close_connection(stream_id);
      } else {
        deadline = std::min(deadline, connection.deadline);
      }
    }
    return deadline;
  }

  RequestHandler handle_request_;
  EventLoop loop_;
  TcpTransport transport_;
  SocketAddress address_;
  std::map<StreamId, Connection> connections_;
  std::optional<httplib::ThreadPool> handler_threads_;

  // Shared with the handlers' threads.
  std::mutex mutex_;
  std::map<StreamId, std::string> responses_;
  Notifier notifier_;

  std::jthread thread_;
};

HttpListener::HttpListener(const SocketAddress& address, RequestHandler handle_request)
    : impl_(std::make_unique<Impl>(address, std::move(handle_request))) {}

HttpListener::~HttpListener() = default;

void HttpListener::start() { impl_->start(); }

const SocketAddress& HttpListener::get_address() const { return impl_->get_address(); }

}  // namespace stackbond
