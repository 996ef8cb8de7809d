#pragma once

#include <mutex>

#include "base/bytes.h"
#include "base/time.h"
#include "net/event_loop.h"
#include "wire/geneve.h"

namespace stackbond::lab {

// Carries upstream packets, as Geneve datagrams, from the threads that read the core's sockets to the thread that runs
// their sites.
class CoreInbox {
 public:
  static void append_to_batch(const GeneveDatagram& datagram, TimePoint receive_time, Bytes& batch) {
    const size_t size = record_header_size + get_geneve_size(datagram);
    batch.resize(batch.size() + size);
    ByteWriter writer(MutableByteView(batch).last(size));
    writer.write(receive_time.time_since_epoch().count());
    writer.write(static_cast<uint16_t>(size - record_header_size));
    write_geneve_datagram(datagram, writer.reserve(size - record_header_size));
  }

  // Thread-safe. Empties `batch`.
  void post_batch(Bytes& batch) {
    if (batch.empty()) return;
    bool was_empty = false;
    {
      const std::lock_guard lock(mutex_);
      was_empty = posted_.empty();
      posted_.insert(posted_.end(), batch.begin(), batch.end());
    }
    if (was_empty) notifier_.notify();
    batch.clear();
  }

  // Readable while the inbox has datagrams.
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  // Calls `handle_datagram(ByteView, TimePoint)` for each datagram.
  template <typename Handler>
  void consume_datagrams(Handler handle_datagram) {
    notifier_.reset();
    {
      const std::lock_guard lock(mutex_);
      std::swap(posted_, consumed_);
    }
    for (ByteReader reader(consumed_); reader.get_remaining_size() > 0;) {
      const TimePoint receive_time{Duration(reader.read<Duration::rep>())};
      handle_datagram(reader.read_bytes(reader.read<uint16_t>()), receive_time);
    }
    consumed_.clear();
  }

 private:
  static constexpr size_t record_header_size = sizeof(Duration::rep) + sizeof(uint16_t);

  std::mutex mutex_;
  Bytes posted_;
  Bytes consumed_;
  Notifier notifier_;
};

}  // namespace stackbond::lab
