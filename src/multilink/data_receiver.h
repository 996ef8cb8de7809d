#pragma once

#include "multilink/channel_set.h"
#include "multilink/outgoing_datagram.h"
#include "multilink/reassembler.h"

namespace stackbond {

// A channel that has been silent for this long while another was not may have failed.
inline constexpr Duration max_control_channel_silence = 80ms;

// The receiving direction of a link: it reassembles packets, applies the loss rules, and times and writes the receipts.
class DataReceiver {
 public:
  DataReceiver(PacketPool& pool, Duration gap_timeout, ChannelSet& channels, ReassemblerListener& listener,
               TimePoint now)
      : channels_(channels), last_receive_time_(now), reassembler_(pool, gap_timeout, listener) {}

  // Delivers the complete packets of the previous term, and skips its gaps as LossReason::owner_failure.
  void start_term(SequenceNumber first_sequence, TimePoint now);
  // Records the arrival of an authentic datagram, before its frames are applied.
  void record_arrival(Channel& channel, size_t size, TimePoint now);
  // Applies the data frames and the floors of the datagram `number`, and schedules its receipt.
  void apply_frames(Channel& channel, uint64_t number, const Frames& frames, bool is_oversized, TimePoint arrival_time,
                    TimePoint now);
  // Adds a datagram to the channel's parity group, or ends that group with its `parity`.
  void apply_parity(Channel& channel, uint64_t number, ByteView plaintext, const std::optional<ParityFrame>& parity,
                    TimePoint now);
  // Returns the next time at which a gap may be skipped.
  TimePoint skip_gaps(TimePoint now);

  [[nodiscard]] TimePoint get_receipt_deadline() const { return receipts_.deadline; }
  void request_receipt(TimePoint now) { receipts_.deadline = now; }
  // Returns whether a data datagram should carry a receipt.
  [[nodiscard]] bool is_piggyback_due(TimePoint now) const;
  void write_receipt(OutgoingDatagram& datagram, TimePoint now);

  // The arrival of the latest authentic datagram, or the latest start of a term or construction if that is later.
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] ChannelIndex get_last_channel() const { return last_channel_; }
  // Returns whether that channel has carried data, and all other channels have been silent since before that.
  [[nodiscard]] bool has_sole_channel() const {
    return last_receive_time_ - other_receive_time_ > max_control_channel_silence &&
           last_data_time_ > other_receive_time_;
  }
  [[nodiscard]] TimePoint get_last_data_time() const { return last_data_time_; }
  // Returns whether the peer sends data so often that its receipts need no datagrams of their own.
  [[nodiscard]] bool is_peer_dense(TimePoint now) const;
  [[nodiscard]] Reassembler& get_reassembler() { return reassembler_; }
  [[nodiscard]] const Reassembler& get_reassembler() const { return reassembler_; }

 private:
  struct Receipts {
    TimePoint deadline = no_deadline;
    TimePoint last_send_time = distant_past;
    // The datagrams that have requested a receipt since then.
    uint32_t pending_count = 0;
  };

  // Returns false if a frame could not be stored.
  bool add_data_frames(const Frames& frames, TimePoint now);
  void schedule_receipt(const Channel& channel, ReceiptMode mode, bool has_new_gap, TimePoint now);
  [[nodiscard]] TimePoint get_gap_deadline() const;

  ChannelSet& channels_;
  Receipts receipts_;
  SequenceNumber highest_floor_ = 0;
  TimePoint last_receive_time_;
  // The latest arrival on a channel other than `last_channel_`.
  TimePoint other_receive_time_ = distant_past;
  TimePoint last_data_time_ = distant_past;
  // Since when data has arrived without a pause.
  TimePoint burst_start_time_ = distant_past;
  TimePoint gap_restart_time_ = distant_past;
  ChannelIndex last_channel_ = 0;
  Reassembler reassembler_;
};

}  // namespace stackbond
