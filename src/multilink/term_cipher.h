#pragma once

#include "crypto/aead.h"
#include "multilink/link.h"

namespace stackbond {

// The header and the traffic keys of one term. A datagram's channel and number are its nonce.
class TermCipher {
 public:
  explicit TermCipher(const TermParameters& parameters)
      : header_{.owner = parameters.owner,
                .bundle_id = parameters.bundle_id,
                .epoch = parameters.term.epoch,
                .claim_tag = static_cast<uint8_t>(parameters.term.claim_index)},
        send_aead_(parameters.send_key),
        receive_aead_(parameters.receive_key) {}

  [[nodiscard]] EncodedChannelHeader encode_header(ChannelIndex channel, bool requests_relay) const {
    ChannelHeader header = header_;
    header.channel = channel;
    header.requests_relay = requests_relay;
    EncodedChannelHeader encoded;
    ByteWriter writer(encoded);
    write_channel_header(header, writer);
    return encoded;
  }

  // Fills `datagram` with `header`, its number, the encrypted `plaintext` and the tag.
  void seal_datagram(const EncodedChannelHeader& header, Nonce nonce, ByteView plaintext,
                     MutableByteView datagram) const {
    copy_bytes(header, datagram);
    set_datagram_number(nonce.counter, datagram);
    send_aead_.seal(nonce, datagram.first(channel_header_size), plaintext, datagram.subspan(channel_header_size));
  }

  // Returns whether `datagram` is authentic.
  [[nodiscard]] bool open_datagram(ChannelIndex channel, uint64_t number, ByteView datagram,
                                   MutableByteView plaintext) const {
    return receive_aead_.open({channel, number}, datagram.first(channel_header_size),
                              datagram.subspan(channel_header_size), plaintext);
  }

  void prefetch_send_key(size_t message_size) const { send_aead_.prefetch_key(message_size); }
  void prefetch_receive_key(size_t message_size) const { receive_aead_.prefetch_key(message_size); }

 private:
  ChannelHeader header_;
  Aead send_aead_;
  Aead receive_aead_;
};

}  // namespace stackbond
