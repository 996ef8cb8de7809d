#pragma once

#include <mutex>

#include "base/time.h"
#include "net/event_loop.h"
#include "wire/geneve.h"

namespace stackbond::lab {

// Carries upstream packets from the thread that reads the core's socket to the thread that runs their sites.
class CoreInbox {
 public:
  struct Header {
    GenevePosition position;
    TimePoint receive_time;
    size_t size = 0;
  };

  // Only the producer calls these two. The consumer sees a packet after post_packets().
  void append_packet(const GenevePosition& position, TimePoint receive_time, ByteView packet) {
    const auto header =
        std::bit_cast<std::array<uint8_t, sizeof(Header)>>(Header{position, receive_time, packet.size()});
    appended_.insert(appended_.end(), header.begin(), header.end());
    appended_.insert(appended_.end(), packet.begin(), packet.end());
  }

  void post_packets() {
    if (appended_.empty()) return;
    const std::lock_guard lock(mutex_);
    if (posted_.empty()) {
      std::swap(posted_, appended_);
      notifier_.notify();
    }
    posted_.insert(posted_.end(), appended_.begin(), appended_.end());
    appended_.clear();
  }

  // Readable while the inbox has packets.
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  // Calls `handle_packet(const Header&, ByteView)` for each packet.
  template <typename Handler>
  void consume_packets(Handler handle_packet) {
    notifier_.reset();
    {
      const std::lock_guard lock(mutex_);
      std::swap(posted_, consumed_);
    }
    for (ByteReader reader(consumed_); reader.get_remaining_size() > 0;) {
      Header header;
      std::memcpy(&header, reader.read_bytes(sizeof header).data(), sizeof header);
      handle_packet(header, reader.read_bytes(header.size));
    }
    consumed_.clear();
  }

 private:
  Bytes appended_;
  std::mutex mutex_;
  Bytes posted_;
  Bytes consumed_;
  Notifier notifier_;
};

}  // namespace stackbond::lab
