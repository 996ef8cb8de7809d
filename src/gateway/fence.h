#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "base/io.h"
#include "gateway/address_table.h"
#include "gateway/core_port.h"
#include "gateway/downstream_hold.h"
#include "gateway/packet_capture.h"
#include "ledger/records.pb.h"
#include "wire/management.pb.h"
#include "wire/trunk.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(GatewayCounter, claims_accepted, claims_rejected, stale_epoch_records, sequence_errors,
                     upstream_packets, core_packets_received, downstream_packets, unknown_destination_packets,
                     oversized_packets);

void fill_direction_counters(PacketCounts counts, management::DirectionCounters& output);

// Admits each bundle's upstream packets from one owner, in epoch and sequence order, and sends its downstream packets
// to that owner.
class Fence {
 public:
  Fence(StreamTransport& streams, CorePort& core_port) : streams_(streams), core_port_(core_port) {}

  // `is_initial` marks the records that existed when this process started. A predecessor may have served their
  // sessions.
  void apply_record(BundleId bundle_id, const ledger::BundleRecord& record, bool is_initial);

  // `stream` stays valid until remove_trunk(). Returns false if `message` is malformed.
  bool handle_trunk_message(StreamId stream_id, SecureStream& stream, ByteView message);
  void remove_trunk(StreamId stream_id);
  void handle_core_packet(ByteView packet);
  // Call this before flush_trunks(). Returns the next deadline.
  TimePoint release_held_packets(TimePoint now);
  void flush_trunks();

  void fill_status(management::GatewayStatus& status) const;
  void export_records(const management::RecordRequest& request, management::RecordPage& page) const;
  void add_bundle_counters(BundleId bundle_id, management::Response& response) const;
  // Defined in fence_scan.cpp.
  void scan_bundles(const management::ScanRequest& request, management::BundleScan& scan) const;
  PacketCapture& get_capture() { return capture_; }

 private:
  struct Trunk {
    StreamId stream_id{};
    SecureStream* stream = nullptr;
    trunk::MessageWriter<trunk::GatewayRecords> writer;

    template <typename Record>
    void send_record(const Record& record) {
      writer.append_record(record, *stream);
    }
  };

  struct Bundle {
    BundleId id{};
    // The highest epoch seen in the ledger or in a claim. It never decreases.
    Epoch epoch{};
    // The only incarnation that may claim `epoch`, or 0.
    Incarnation incarnation{};
    uint32_t min_claim_index = 0;
    // The trunk of the current term, or null.
    Trunk* trunk = nullptr;
    // The entry in holds_, or null.
    DownstreamHold* hold = nullptr;
    // The account's position plus the packets in write_batch_.
    std::optional<SequenceNumber> expected_sequence;
    bool needs_confirmation = false;
    // The bundle has no owner and will get none until its site dials.
    bool is_released = false;
    SubscriberAddresses addresses;
    // Handed to an owner, and written to the core, by this process.
    uint64_t down_bytes = 0;
    uint64_t up_bytes = 0;
    BundleAccount account;
    SessionId initial_session_id{};
    uint64_t sequence_error_count = 0;
  };

  void handle_record(Trunk& trunk, const trunk::Claim& claim);
  void handle_record(Trunk& trunk, const trunk::UpstreamPacket& packet);
  void handle_record(Trunk& trunk, const trunk::Skip& skip);
  void handle_record(Trunk& trunk, const trunk::Checkpoint& checkpoint);
  void handle_record(Trunk& trunk, const trunk::Hold& hold);
  void handle_record(Trunk& trunk, const trunk::DownstreamPacket& packet);
  void send_downstream_packet(Bundle& bundle, ByteView packet);
  // Returns whether the hold is empty afterwards.
  bool send_held_packets(Bundle& bundle);

  Bundle& get_or_create_bundle(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses);
  // Returns the bundle if `trunk` holds its current term in `epoch`.
  Bundle* find_claimed_bundle(const Trunk& trunk, BundleId bundle_id, Epoch epoch);
  static void raise_fence(Bundle& bundle, Epoch epoch, Incarnation incarnation);
  void count_sequence_error(Bundle& bundle);
  void settle_undelivered(Bundle& bundle, SequenceRange range, LossReason reason);
  void write_to_core();

  StreamTransport& streams_;
  CorePort& core_port_;
  absl::node_hash_map<BundleId, Bundle> bundles_;
  // The elements of bundles_, in the order of their creation.
  std::vector<const Bundle*> scan_order_;
  PacketCapture capture_;
  AddressTable<Bundle> addresses_;
  std::map<StreamId, Trunk> trunks_;
  size_t held_bytes_ = 0;
  std::map<BundleId, DownstreamHold> holds_;
  // Parallel vectors. They refer to the trunk message being handled and are empty between messages.
  std::vector<CorePacket> write_batch_;
  std::vector<Bundle*> write_batch_bundles_;
  Counters<GatewayCounter> counters_;
};

}  // namespace stackbond
