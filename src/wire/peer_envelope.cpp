#include "wire/peer_envelope.h"

#include <absl/container/flat_hash_map.h>

#include "wire/channel_header.h"
#include "wire/replay_window.h"

// The byte format is in docs/cluster-security.md.

namespace stackbond {
namespace {

constexpr size_t header_size = peer_envelope_overhead - aead_tag_size;
constexpr size_t replay_window_size = 2048;

// The sender's server identifier, worker index and salt. It selects the key.
using SenderIdentity = std::array<uint8_t, 16>;

GroupCipher derive_cipher(const GroupKeyring& group_key, const SenderIdentity& sender) {
  return {group_key, "stackbond peer envelope", sender};
}

// Each destination has a nonce stream of its own, so its counter has no holes.
uint32_t get_nonce_stream(PeerThread destination) {
  return uint32_t{to_underlying(destination.server_id)} << 16 | destination.worker_index;
}

SenderIdentity generate_identity(PeerThread self, RandomSource& random) {
  SenderIdentity identity{};
  ByteWriter writer(identity);
  writer.write(self.server_id);
  writer.write(self.worker_index);
  random.fill_bytes(writer.reserve(writer.get_remaining_size()));
  return identity;
}

struct Sender {
  GroupCipher cipher;
  ReplayWindow<replay_window_size> replay_window;
  // The value of State::accepted_count after this sender's latest datagram.
  uint64_t last_use = 0;
};

}  // namespace

struct PeerEnvelope::State {
  GroupKeyring group_key;
  PeerThread self;
  RandomSource& random;
  uint64_t max_usage_bytes;
  SenderIdentity identity = generate_identity(self, random);
  GroupCipher cipher = derive_cipher(group_key, identity);
  uint64_t usage_bytes = 0;
  absl::flat_hash_map<uint32_t, uint64_t> next_counters;
  // Only an authentic datagram adds an entry.
  absl::flat_hash_map<SenderIdentity, Sender> senders;
  uint64_t accepted_count = 0;
  Bytes payload;

  // A receiver takes the new salt for another sender.
  void replace_key() {
    identity = generate_identity(self, random);
    cipher = derive_cipher(group_key, identity);
    usage_bytes = 0;
    next_counters.clear();
  }

  Sender& insert_sender(const SenderIdentity& sender_identity, GroupCipher sender_cipher) {
    if (senders.size() >= max_peer_sender_count) {
      senders.erase(std::min_element(senders.begin(), senders.end(), [](const auto& first, const auto& second) {
        return first.second.last_use < second.second.last_use;
      }));
    }
    return senders.emplace(sender_identity, Sender{std::move(sender_cipher)}).first->second;
  }
};

PeerEnvelope::PeerEnvelope(const GroupKeyring& group_key, PeerThread self, RandomSource& random,
                           uint64_t max_usage_bytes)
    : state_(std::make_unique<State>(State{group_key, self, random, max_usage_bytes})) {}

PeerEnvelope::~PeerEnvelope() = default;

void PeerEnvelope::seal(PeerThread destination, ByteView payload, MutableByteView output) {
  if (state_->usage_bytes >= state_->max_usage_bytes) state_->replace_key();
  state_->usage_bytes += GroupCipher::get_usage_bytes(payload.size());
  const uint32_t stream = get_nonce_stream(destination);
  const uint64_t counter = state_->next_counters[stream]++;
  ByteWriter writer(output);
  writer.write(wire_version);
  writer.write(uint8_t{0});
  writer.write(destination.server_id);
  static_assert(worker_selector_offset == 4);
  writer.write(uint32_t{destination.worker_index});
  writer.write_bytes(state_->identity);
  writer.write(counter);
  state_->cipher.seal({stream, counter}, output.first(header_size), payload, output.subspan(header_size));
}

std::variant<PeerEnvelope::Message, DropReason> PeerEnvelope::open(ByteView datagram) {
  if (datagram.size() < peer_envelope_overhead) return DropReason::malformed;
  State& state = *state_;
  ByteReader reader(datagram);
  if (reader.read<uint8_t>() != wire_version) return DropReason::unsupported_version;
  const bool is_addressed_here = reader.read<uint8_t>() == 0 && reader.read<ServerId>() == state.self.server_id &&
                                 reader.read<uint32_t>() == state.self.worker_index;
  if (!is_addressed_here) return DropReason::malformed;
  const auto identity = reader.read_array<sizeof(SenderIdentity)>();
  const Nonce nonce{get_nonce_stream(state.self), reader.read<uint64_t>()};

  const size_t payload_size = datagram.size() - peer_envelope_overhead;
  if (state.payload.size() < payload_size) state.payload.resize(payload_size);
  const MutableByteView payload = MutableByteView(state.payload).first(payload_size);

  const auto entry = state.senders.find(identity);
  std::optional<GroupCipher> new_cipher;
  GroupCipher& cipher = entry != state.senders.end() ? entry->second.cipher
                                                     : new_cipher.emplace(derive_cipher(state.group_key, identity));
  if (!cipher.open(nonce, datagram.first(header_size), reader.read_remaining(), payload)) return DropReason::forged;

  Sender& sender = new_cipher ? state.insert_sender(identity, std::move(*new_cipher)) : entry->second;
  if (!sender.replay_window.is_new(nonce.counter)) return DropReason::replayed;
  sender.replay_window.insert(nonce.counter);
  sender.last_use = ++state.accepted_count;
  ByteReader identity_reader(identity);
  return Message{identity_reader.read<ServerId>(), payload, identity_reader.read<uint16_t>()};
}

}  // namespace stackbond
