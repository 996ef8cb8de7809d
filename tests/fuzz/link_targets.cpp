// A subscriber holds its own traffic keys, so any plaintext can reach an owner's frame parser and the logic behind it.

#include "crypto/aead.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/buffered_io.h"
#include "tests/support/link_of_role.h"
#include "wire/codec.h"

namespace stackbond {
namespace {

constexpr Key traffic_key{1};
constexpr size_t max_plaintext_size = max_channel_datagram_size - channel_header_size - aead_tag_size;

// An input is a series of these.
struct Step {
  uint8_t channel = 0;
  // The number of packets to queue, and of datagram numbers to skip.
  uint8_t packet_count = 0;
  uint8_t gap = 0;
  // Its square is the delay before the step in units of 100 us.
  uint8_t delay = 0;
  ByteView plaintext;
  STACKBOND_FIELDS(channel, packet_count, gap, delay, plaintext);
};

// A link that checks the order of its output, and keeps the plaintext of what it sends.
class FuzzedLink final : private LinkListener {
 public:
  explicit FuzzedLink(LinkRole role)
      : link_(role, {.send_key = traffic_key, .receive_key = traffic_key}, pool_, *this, now_) {
    for (ChannelIndex channel = 0; channel < 3; ++channel) link_.open_channel(channel, now_);
    link_->send_document(Bytes(2 * max_document_part_size, 1));
  }

  void run_step(const Step& step) {
    link_->poll(now_ += step.delay * step.delay * 100us);
    const Bytes packet = make_ip_packet(IpAddress::from_ipv4(step.gap), IpAddress::from_ipv4(1), 100 + step.gap * 5);
    for (int index = 0; index < step.packet_count % 32; ++index) link_->enqueue_packet(packet, now_);
    const ChannelIndex channel = step.channel % max_channel_count;
    if (!step.plaintext.empty() && step.plaintext.size() <= max_plaintext_size) {
      receive_datagram(channel, next_numbers_[channel] += step.gap, step.plaintext);
      ++next_numbers_[channel];
    }
    if (link_.owner) link_.owner->acknowledge_packets(next_sequence_, {}, now_);
    STACKBOND_CHECK(link_->poll(now_) > now_);
  }

  // Returns the steps with which the peer receives what this link has sent.
  std::vector<Bytes> take_sent_steps() {
    std::vector<Bytes> steps;
    for (const Bytes& datagram : std::exchange(sent_, {})) {
      const auto header = std::get<ChannelHeader>(parse_channel_header(datagram));
      const ByteView sealed = ByteView(datagram).subspan(channel_header_size);
      Bytes plaintext(sealed.size() - aead_tag_size);
      STACKBOND_CHECK(aead_.open({header.channel, header.datagram_number},
                                 ByteView(datagram).first(channel_header_size), sealed, plaintext));
      steps.push_back(
          encode_to_bytes(Step{.channel = header.channel, .packet_count = 1, .delay = 5, .plaintext = plaintext}));
    }
    return steps;
  }

 private:
  void receive_datagram(ChannelIndex channel, uint32_t number, ByteView plaintext) {
    const ChannelHeader header{.channel = channel, .datagram_number = number};
    Bytes datagram(channel_header_size + plaintext.size() + aead_tag_size);
    ByteWriter writer(datagram);
    write_channel_header(header, writer);
    aead_.seal({channel, number}, writer.get_written(), plaintext,
               MutableByteView(datagram).subspan(channel_header_size));
    const bool is_accepted = !link_->handle_datagram(header, datagram, now_).drop_reason;
    STACKBOND_CHECK(link_->get_peer_document().size() <= max_document_size);
    if (is_accepted && link_.owner) link_.open_channel(channel, now_);
  }

  MutableByteView append_datagram(ChannelIndex /*channel*/, size_t size) override {
    STACKBOND_CHECK(size <= max_channel_datagram_size);
    return sent_.emplace_back(size);
  }

  void deliver_packet(SequenceNumber sequence, ByteView packet) override {
    STACKBOND_CHECK(sequence == next_sequence_++ && packet.size() <= max_packet_size);
  }

  void skip_packets(SequenceRange range, LossReason /*reason*/) override {
    STACKBOND_CHECK(range.begin == next_sequence_ && range.end >= range.begin);
    next_sequence_ = range.end;
  }

  TimePoint now_{1s};
  PacketPool pool_{size_t{1} << 20};
  Aead aead_{traffic_key};
  LinkOfRole link_;
  std::array<uint32_t, max_channel_count> next_numbers_{};
  SequenceNumber next_sequence_ = 0;
  std::vector<Bytes> sent_;
};

void run_steps(FuzzedLink& link, ByteView input) {
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    Step step;
    decode_value(reader, step);
    if (!reader.is_valid()) return;
    link.run_step(step);
  }
}

// Returns ever longer beginnings of what a link in `role` receives from a real peer.
std::vector<Bytes> record_conversation(LinkRole role) {
  FuzzedLink link(role);
  FuzzedLink peer(role == LinkRole::agent ? LinkRole::owner : LinkRole::agent);
  std::vector<Bytes> seeds;
  Bytes input;
  for (int round = 0; round < 12; ++round) {
    for (FuzzedLink* side : {&link, &peer}) side->run_step({.packet_count = 1, .delay = 10});
    for (const Bytes& step : link.take_sent_steps()) run_steps(peer, step);
    for (const Bytes& step : peer.take_sent_steps()) {
      run_steps(link, step);
      input.insert(input.end(), step.begin(), step.end());
    }
    seeds.push_back(input);
  }
  return seeds;
}

FuzzTarget make_target(const char* name, LinkRole role) {
  return {name,
          [role](ByteView input) {
            FuzzedLink link(role);
            run_steps(link, input);
          },
          [role] { return record_conversation(role); }};
}

}  // namespace

std::vector<FuzzTarget> list_link_targets() {
  return {make_target("owner_frames", LinkRole::owner), make_target("agent_frames", LinkRole::agent)};
}

}  // namespace stackbond
