#include "server/daemon/tcp_channel_listener.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/random.h"
#include "net/native_address.h"
#include "net/socket_calls.h"
#include "server/worker_messages.h"

namespace stackbond {
namespace {

constexpr int max_accepts_per_iteration = 64;
constexpr size_t connection_budget_count = 4096;
// For each verified connection there may be half an unverified one, a quarter in a queue and a quarter pending.
constexpr size_t connections_per_channel = 2;

size_t get_max_tcp_channel_count(const ServerOptions& options) {
  return std::min<size_t>(options.max_tcp_channels, get_descriptor_limit() / 2 / connections_per_channel);
}

}  // namespace

TcpChannelTable::Limits get_tcp_channel_limits(const ServerOptions& options) {
  const size_t count = (get_max_tcp_channel_count(options) + options.worker_count - 1) / options.worker_count;
  return {.max_verified_count = count, .max_unverified_count = std::max<size_t>(count / 2, 2 * max_channel_count)};
}

TcpChannelListener::TcpChannelListener(const ServerOptions& options, WorkerQueues worker_queues)
    : worker_queues_(std::move(worker_queues)),
      max_waiting_count_(get_tcp_channel_limits(options).max_unverified_count / 2),
      source_budgets_(connection_budget_count, TokenBucket(source_connection_interval, max_source_burst_count)),
      source_hash_key_(SystemRandom().generate_uint64()) {
  if (const size_t count = get_max_tcp_channel_count(options); count < options.max_tcp_channels)
    spdlog::info("RLIMIT_NOFILE lowers max_tcp_channels from {} to {}", options.max_tcp_channels, count);
  for (const SocketAddress& address : options.published_addresses) {
    const int listener = listeners_.emplace_back(open_channel_listener(address)).get();
    // An accepted socket is then readable only when it has the whole selector, or has ended.
    set_socket_option(listener, SOL_SOCKET, SO_RCVLOWAT, stream_selector_size, "SO_RCVLOWAT");
    loop_.add_descriptor(listener, [this, listener, address] { accept_connections(listener, address.address); });
  }
  loop_.add_descriptor(stop_notifier_.get_descriptor(), [this] { is_running_ = false; });
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "tcp-listener");
    constexpr Duration progress_interval = 250ms;
    while (is_running_) {
      has_progress_ = true;
      const TimePoint now = read_monotonic_clock();
      loop_.run_once(std::min(poll(now), now + progress_interval));
    }
  });
}

TcpChannelListener::~TcpChannelListener() {
  stop_notifier_.notify();
  thread_.join();
}

void TcpChannelListener::accept_connections(int listener, const IpAddress& local_address) {
  const TimePoint now = read_monotonic_clock();
  for (int count = 0; count < max_accepts_per_iteration; ++count) {
    NativeAddress native{};
    socklen_t size = sizeof native;
    FileDescriptor descriptor(accept4(listener, &native.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.is_open()) return;
    const SocketAddress remote = from_native_address(&native.generic);
    if (!try_admit_source(remote.address, now)) continue;
    const auto pending = pending_.insert(
        pending_.end(), {{std::move(descriptor), make_tcp_path(local_address, remote)}, now + pending_lifetime});
    loop_.add_descriptor(pending->connection.descriptor.get(), [this, pending] { read_selector(pending); });
  }
}

bool TcpChannelListener::try_admit_source(const IpAddress& source, TimePoint now) {
  const uint64_t party = source.is_ipv4() ? source.to_ipv4() : source.get_word(0) >> 8;
  return source_budgets_[mix_bits(party ^ source_hash_key_) % connection_budget_count].try_acquire_token(now);
}

void TcpChannelListener::read_selector(PendingList::iterator pending) {
  AcceptedConnection connection = take_connection(pending);
  std::array<uint8_t, stream_selector_size> start{};
  const ssize_t size = recv(connection.descriptor.get(), start.data(), start.size(), MSG_PEEK);
  const std::optional<BundleId> bundle_id = parse_stream_selector(ByteView(start).first(std::max<ssize_t>(size, 0)));
  if (!bundle_id) return;
  auto& queue = *worker_queues_[get_worker_index(*bundle_id, static_cast<uint16_t>(worker_queues_.size()))];
  if (queue.get_backlog_size() >= max_waiting_count_) return;
  set_socket_option(connection.descriptor.get(), SOL_SOCKET, SO_RCVLOWAT, 1, "SO_RCVLOWAT");
  connection.bundle_id = *bundle_id;
  queue.push(std::move(connection));
}

AcceptedConnection TcpChannelListener::take_connection(PendingList::iterator pending) {
  AcceptedConnection connection = std::move(pending->connection);
  loop_.remove_descriptor(connection.descriptor.get());
  pending_.erase(pending);
  return connection;
}

TimePoint TcpChannelListener::poll(TimePoint now) {
  const auto get_deadline = [this] { return pending_.empty() ? no_deadline : pending_.front().expiry_time; };
  while (get_deadline() <= now || pending_.size() > max_waiting_count_ * worker_queues_.size())
    take_connection(pending_.begin());
  TimePoint deadline = get_deadline();
  for (auto* queue : worker_queues_) deadline = std::min(deadline, queue->flush(now));
  return deadline;
}

}  // namespace stackbond
