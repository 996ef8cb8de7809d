#pragma once

#include "gateway/forwarding/round_robin.h"
#include "wire/trunk.h"

namespace stackbond {

struct FencedBundle;

// The owner's records for one bundle that wait at the gateway, because the bundle sends more than its share upstream.
class RecordBacklog : public ScheduledQueue {
 public:
  explicit RecordBacklog(FencedBundle& bundle) : bundle_(bundle) {}

  template <typename Record>
  void add_record(const Record& record) {
    if (2 * read_offset_ >= buffer_.size()) {
      buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(std::exchange(read_offset_, 0)));
    }
    const size_t size = get_record_size(record);
    buffer_.resize(buffer_.size() + size);
    trunk::OwnerRecords::encode_record(record, MutableByteView(buffer_).last(size));
  }

  // Returns a message of one record, which is valid until the next add_record(). Requires !empty().
  ByteView take_message() {
    ByteReader reader(ByteView(buffer_).subspan(read_offset_));
    const ByteView message =
        ByteView(buffer_).subspan(read_offset_, record_header_size + read_record(reader).fields.size());
    read_offset_ += message.size();
    return message;
  }

  [[nodiscard]] FencedBundle& get_bundle() const { return bundle_; }
  [[nodiscard]] size_t get_size() const { return buffer_.size() - read_offset_; }
  [[nodiscard]] bool empty() const { return get_size() == 0; }

 private:
  FencedBundle& bundle_;
  Bytes buffer_;
  size_t read_offset_ = 0;
};

}  // namespace stackbond
