#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "wire/frames.h"

namespace stackbond {

// Transfers the latest version of one document in each direction of a link; see wire/site_documents.h. The sender has
// one part in flight, and sends the next one when a receipt has confirmed it.
class DocumentExchange {
 public:
  // The peer of the new term has nothing, and has sent nothing.
  void start_term() {
    own_document_.reset();
    peer_document_.clear();
    peer_parts_.clear();
    peer_version_ = partial_version_ = 0;
  }

  // Replaces the document, also during its transfer. It has at most max_document_size bytes.
  void set_document(Bytes document) {
    own_document_ = std::move(document);
    ++own_version_;
    own_offset_ = 0;
    part_send_time_ = no_deadline;
  }

  [[nodiscard]] bool has_unconfirmed_part() const { return own_document_.has_value(); }

  // Requires has_unconfirmed_part(). A receipt identifies a part by its send time, so each call needs a later `now`.
  std::optional<DocumentFrame> try_take_frame(TimePoint now) {
    if (now <= last_send_time_) return std::nullopt;
    last_send_time_ = now;
    part_send_time_ = std::min(part_send_time_, now);
    const ByteView rest = ByteView(*own_document_).subspan(own_offset_);
    return DocumentFrame{own_version_, static_cast<uint16_t>(own_document_->size()), static_cast<uint16_t>(own_offset_),
                         rest.first(std::min(rest.size(), max_document_part_size))};
  }

  // The frame that was sent at `send_time` has arrived. Returns whether a further part is due.
  bool confirm_frame(TimePoint send_time) {
    if (!own_document_ || send_time < part_send_time_) return false;
    part_send_time_ = no_deadline;
    own_offset_ += max_document_part_size;
    if (own_offset_ >= own_document_->size()) own_document_.reset();
    return own_document_.has_value();
  }

  // Returns whether `frame` completes a new version of the peer's document.
  bool apply_frame(const DocumentFrame& frame) {
    if (frame.version <= peer_version_ || frame.version < partial_version_) return false;
    if (std::exchange(partial_version_, frame.version) != frame.version) peer_parts_.clear();
    if (frame.offset != peer_parts_.size()) return false;
    peer_parts_.insert(peer_parts_.end(), frame.data.begin(), frame.data.end());
    if (peer_parts_.size() < frame.document_size) return false;
    peer_document_ = std::exchange(peer_parts_, {});
    peer_version_ = frame.version;
    return true;
  }

  [[nodiscard]] ByteView get_peer_document() const { return peer_document_; }

 private:
  // Nothing once the peer has it.
  std::optional<Bytes> own_document_;
  uint64_t own_version_ = 0;
  size_t own_offset_ = 0;
  // The first transmission of the part at `own_offset_`, or no_deadline.
  TimePoint part_send_time_ = no_deadline;
  TimePoint last_send_time_ = distant_past;
  Bytes peer_document_;
  uint64_t peer_version_ = 0;
  // The first bytes of the version `partial_version_`.
  Bytes peer_parts_;
  uint64_t partial_version_ = 0;
};

}  // namespace stackbond
