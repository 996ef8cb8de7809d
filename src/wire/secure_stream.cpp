#include "wire/secure_stream.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"

// The byte format is in docs/cluster-security.md.

namespace stackbond {
namespace {

constexpr size_t hello_size = 32;
constexpr size_t hello_nonce_size = hello_size - 2;
constexpr size_t length_size = sizeof(uint32_t);

using MessageHandler = std::function<bool(ByteView)>;

using Transcript = std::array<uint8_t, 2 * hello_size>;

// The streams of a thread share their receive buffers, so that the same few stay in the cache.
class BufferPool {
 public:
  // The result has any size and content.
  Bytes acquire_buffer() {
    if (buffers_.empty()) return {};
    Bytes buffer = std::move(buffers_.back());
    buffers_.pop_back();
    return buffer;
  }
  // Leaves `buffer` empty.
  void release_buffer(Bytes& buffer) { buffers_.push_back(std::exchange(buffer, {})); }

 private:
  std::vector<Bytes> buffers_;
};

thread_local BufferPool plaintext_pool;
thread_local BufferPool partial_unit_pool;

// One direction of a stream. Both ends count its messages, so they change its key after the same one.
class Direction {
 public:
  Direction(const GroupKeyring& group_key, std::string_view label, const Transcript& transcript,
            uint64_t max_usage_bytes)
      : group_key_(group_key),
        label_(label),
        transcript_(transcript),
        max_usage_bytes_(max_usage_bytes),
        cipher_(group_key, label, transcript) {}

  void seal_message(ByteView length, ByteView message, MutableByteView output) {
    const Nonce nonce = start_message(message.size());
    cipher_.seal(nonce, length, message, output);
  }

  bool open_message(ByteView length, ByteView sealed, MutableByteView message) {
    const Nonce nonce = start_message(message.size());
    return cipher_.open(nonce, length, sealed, message);
  }

 private:
  Nonce start_message(size_t size) {
    if (usage_bytes_ >= max_usage_bytes_) {
      std::array<uint8_t, sizeof(Transcript) + sizeof message_count_> context{};
      ByteWriter writer(context);
      writer.write_bytes(transcript_);
      writer.write(message_count_);
      cipher_ = GroupCipher(group_key_, label_, context);
      usage_bytes_ = 0;
    }
    usage_bytes_ += GroupCipher::get_usage_bytes(size);
    return {.counter = message_count_++};
  }

  GroupKeyring group_key_;
  std::string_view label_;
  Transcript transcript_;
  uint64_t max_usage_bytes_;
  GroupCipher cipher_;
  uint64_t usage_bytes_ = 0;
  uint64_t message_count_ = 0;
};

}  // namespace

struct SecureStream::State {
  GroupKeyring group_key;
  bool is_connecting_side;
  StreamPurpose purpose;
  StreamTransport* transport;
  StreamId stream_id;
  std::array<uint8_t, hello_nonce_size> local_nonce;
  uint64_t max_usage_bytes;
  // Both are set once the peer's hello has arrived.
  std::optional<Direction> sending;
  std::optional<Direction> receiving;
  // The start of a hello or record whose end has not arrived.
  Bytes partial_unit;
  uint8_t peer_version = stream_version;

  [[nodiscard]] std::array<uint8_t, hello_size> make_hello() const {
    std::array<uint8_t, hello_size> hello{stream_version, to_underlying(purpose)};
    std::ranges::copy(local_nonce, hello.end() - hello_nonce_size);
    return hello;
  }

  void send_hello() const {
    std::ranges::copy(make_hello(), transport->append_stream_data(stream_id, hello_size).begin());
  }

  // Returns the size of the hello or record that starts with `prefix`, or a lower bound while its length field is
  // incomplete. Returns nothing if the record is oversized.
  [[nodiscard]] std::optional<size_t> get_unit_size(ByteView prefix) const {
    if (!receiving) return hello_size;
    if (prefix.size() < length_size) return length_size;
    const size_t message_size = ByteReader(prefix).read<uint32_t>();
    if (message_size > max_stream_message_size) return std::nullopt;
    return length_size + message_size + aead_tag_size;
  }

  bool handle_hello(ByteView peer_hello) {
    ByteReader reader(peer_hello);
    peer_version = reader.read<uint8_t>();
    if (peer_version != stream_version) {
      spdlog::warn("refusing a connection from another release: peer_stream_version={} stream_version={}", peer_version,
                   stream_version);
      // The hello tells the peer the cause.
      if (!is_connecting_side) send_hello();
      return false;
    }
    const auto peer_purpose = reader.read<StreamPurpose>();
    if (is_connecting_side ? peer_purpose != purpose : peer_purpose > StreamPurpose::witness) return false;
    purpose = peer_purpose;
    if (!is_connecting_side) send_hello();

    const auto local_hello = make_hello();
    Transcript transcript{};
    ByteWriter writer(transcript);
    writer.write_bytes(is_connecting_side ? local_hello : peer_hello);
    writer.write_bytes(is_connecting_side ? peer_hello : local_hello);
    sending.emplace(group_key, "stackbond stream from connecting side", transcript, max_usage_bytes);
    receiving.emplace(group_key, "stackbond stream from accepting side", transcript, max_usage_bytes);
    if (!is_connecting_side) std::swap(sending, receiving);
    return true;
  }

  bool handle_unit(ByteView unit, const MessageHandler& handle_message, const BufferAllocator& allocate_buffer) {
    if (!receiving) return handle_hello(unit);
    const size_t message_size = unit.size() - length_size - aead_tag_size;
    Bytes plaintext = plaintext_pool.acquire_buffer();
    if (plaintext.size() < message_size) plaintext.resize(message_size);
    MutableByteView message = allocate_buffer ? allocate_buffer(message_size) : MutableByteView();
    if (message.empty()) message = MutableByteView(plaintext).first(message_size);
    const bool is_valid =
        receiving->open_message(unit.first(length_size), unit.subspan(length_size), message) && handle_message(message);
    plaintext_pool.release_buffer(plaintext);
    return is_valid;
  }
};

SecureStream::SecureStream(const GroupKeyring& group_key, std::optional<StreamPurpose> purpose,
                           StreamTransport& transport, StreamId stream_id, RandomSource& random,
                           uint64_t max_usage_bytes)
    : state_(std::make_unique<State>(State{group_key, purpose.has_value(), purpose.value_or(StreamPurpose::trunk),
                                           &transport, stream_id, random.generate_array<hello_nonce_size>(),
                                           max_usage_bytes})) {
  if (purpose) state_->send_hello();
}

SecureStream::SecureStream(SecureStream&& other) noexcept = default;
SecureStream& SecureStream::operator=(SecureStream&& other) noexcept = default;
SecureStream::~SecureStream() = default;

bool SecureStream::handle_data(ByteView data, const MessageHandler& handle_message,
                               const BufferAllocator& allocate_buffer) {
  State& state = *state_;
  Bytes& partial_unit = state.partial_unit;
  ByteReader reader(data);
  while (true) {
    // A record that lies wholly inside `data` is decrypted from there, without a copy.
    const ByteView prefix = partial_unit.empty() ? data.last(reader.get_remaining_size()) : ByteView(partial_unit);
    const std::optional<size_t> unit_size = state.get_unit_size(prefix);
    if (!unit_size) return false;
    if (prefix.size() >= *unit_size) {
      const ByteView unit = partial_unit.empty() ? reader.read_bytes(*unit_size) : prefix;
      if (!state.handle_unit(unit, handle_message, allocate_buffer)) return false;
      if (partial_unit.empty()) continue;
      partial_unit.clear();
      partial_unit_pool.release_buffer(partial_unit);
    } else if (reader.get_remaining_size() > 0) {
      const ByteView part = reader.read_bytes(std::min(*unit_size - partial_unit.size(), reader.get_remaining_size()));
      if (partial_unit.empty()) partial_unit = partial_unit_pool.acquire_buffer();
      partial_unit.insert(partial_unit.end(), part.begin(), part.end());
    } else {
      return true;
    }
  }
}

bool SecureStream::is_ready() const { return state_->sending.has_value(); }

uint8_t SecureStream::get_peer_version() const { return state_->peer_version; }

void SecureStream::send_message(ByteView message) {
  STACKBOND_CHECK(is_ready() && message.size() <= max_stream_message_size);
  const MutableByteView record =
      state_->transport->append_stream_data(state_->stream_id, length_size + message.size() + aead_tag_size);
  ByteWriter(record).write(static_cast<uint32_t>(message.size()));
  state_->sending->seal_message(record.first(length_size), message, record.subspan(length_size));
}

StreamPurpose SecureStream::get_purpose() const {
  STACKBOND_CHECK(is_ready());
  return state_->purpose;
}

}  // namespace stackbond
