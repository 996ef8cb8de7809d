#include "net/udp_sender.h"

#include <netinet/udp.h>

#include <bit>
#include <cerrno>

#include "net/offload_header.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

// Small enough to stay in the L2 cache between encryption and the copy to the kernel.
constexpr size_t queue_byte_capacity = size_t{128} << 10;
// UIO_MAXIOV, the limit of one sendmmsg().
constexpr size_t queue_datagram_capacity = 1024;
// UDP_MAX_SEGMENTS before Linux 6.9.
constexpr size_t max_segment_count = 64;
// Fewer frames do not repay the call of a FrameBatch (journal/send_cost.md).
constexpr size_t min_batched_frame_count = 12;

template <typename T>
void append_control_value(msghdr& header, int level, int type, const T& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(header.msg_control) + header.msg_controllen);
  std::memset(control, 0, CMSG_SPACE(sizeof value));
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

void append_source_address(msghdr& header, const SocketAddress& source) {
  const NativeAddress native = to_native_address(source);
  if (source.address.is_ipv4()) {
    append_control_value(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = native.ipv4.sin_addr});
  } else {
    append_control_value(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = native.ipv6.sin6_addr});
  }
}

// The segment size exceeds the MTU, or the route's device cannot segment.
bool is_segmentation_error(int error_number) {
  return error_number == EINVAL || error_number == EMSGSIZE || error_number == EIO;
}

}  // namespace

UdpSender::UdpSender(const UdpSocket& socket, const UdpSenderOptions& options) : socket_(socket), options_(options) {}

[[gnu::noinline]] void UdpSender::allocate_queue() {
  buffer_.resize(queue_byte_capacity + max_udp_payload_size);
  // Messages point into these.
  batches_.reserve(queue_datagram_capacity);
  vectors_.reserve(3 * queue_datagram_capacity);
}

void UdpSender::release_queue() {
  flush();
  buffer_ = Bytes();
  datagrams_ = std::vector<Datagram>();
  batches_ = std::vector<Batch>();
  vectors_ = std::vector<iovec>();
  messages_ = std::vector<mmsghdr>();
  batch_indexes_ = std::vector<uint32_t>();
}

bool UdpSender::has_capacity(size_t size) const {
  return datagrams_.size() < queue_datagram_capacity && buffer_used_size_ + size <= queue_byte_capacity;
}

// A flush inside a run of one path would split its GSO batch, so the run may exceed queue_byte_capacity.
bool UdpSender::can_continue_run(const DatagramPath& path, size_t size) const {
  return datagrams_.size() < queue_datagram_capacity && buffer_used_size_ + size <= buffer_.size() &&
         datagrams_.back().path == path;
}

MutableByteView UdpSender::append_datagram(const DatagramPath& path, size_t size) {
  STACKBOND_CHECK(size <= queue_byte_capacity);
  if (buffer_.empty()) allocate_queue();
  if (!has_capacity(size) && !can_continue_run(path, size)) flush();
  Datagram& datagram = datagrams_.emplace_back();
  datagram.path = path;
  datagram.offset = static_cast<uint32_t>(buffer_used_size_);
  datagram.size = static_cast<uint32_t>(size);
  datagram.traffic_class = traffic_class_;
  buffer_used_size_ += size;
  return MutableByteView(buffer_).subspan(buffer_used_size_ - size, size);
}

std::span<const uint32_t> UdpSender::flush() {
  failed_indexes_.clear();
  if (datagrams_.empty()) return {};
  if (options_.frame_socket != nullptr) options_.frame_socket->start_batch();
  batch_table_.assign(std::bit_ceil(2 * datagrams_.size()), no_index);
  for (uint32_t index = 0; index < datagrams_.size();) {
    const DatagramPath& path = datagrams_[index].path;
    uint32_t& batch_index = find_batch_index(path);
    while (index < datagrams_.size() && datagrams_[index].path == path) add_to_batch(index++, batch_index);
  }
  for (Batch& batch : batches_) write_frame_header(batch);
  if (options_.frame_batch != nullptr) send_single_frames();
  batch_indexes_.clear();
  for (uint32_t index = 0; index < batches_.size(); ++index) {
    if (batches_[index].takes_frame_batch) continue;
    batch_indexes_.push_back(index);
    messages_.push_back({.msg_hdr = build_message(batches_[index])});
  }
  send_messages();
  counters_.sent_datagrams += datagrams_.size() - failed_indexes_.size();
  buffer_used_size_ = 0;
  datagrams_.clear();
  batches_.clear();
  vectors_.clear();
  messages_.clear();
  return failed_indexes_;
}

uint32_t& UdpSender::find_batch_index(const DatagramPath& path) {
  const size_t mask = batch_table_.size() - 1;
  size_t slot = hash_path(path) & mask;
  while (batch_table_[slot] != no_index && datagrams_[batches_[batch_table_[slot]].first_index].path != path) {
    slot = (slot + 1) & mask;
  }
  return batch_table_[slot];
}

void UdpSender::add_to_batch(uint32_t index, uint32_t& batch_index) {
  const Datagram& datagram = datagrams_[index];
  if (batch_index != no_index && can_extend(batches_[batch_index], datagram)) {
    Batch& batch = batches_[batch_index];
    datagrams_[batch.last_index].next_index = index;
    batch.last_index = index;
    ++batch.datagram_count;
  } else {
    batches_.push_back({.first_index = index, .last_index = index, .datagram_count = 1, .previous_index = batch_index});
    batch_index = static_cast<uint32_t>(batches_.size() - 1);
    if (options_.frame_socket != nullptr) options_.frame_socket->prefetch_path(datagram.path);
  }
}

bool UdpSender::can_extend(const Batch& batch, const Datagram& datagram) const {
  const Datagram& first = datagrams_[batch.first_index];
  return datagram.size > 0 && datagram.size <= first.size && datagrams_[batch.last_index].size == first.size &&
         first.size <= options_.max_segment_size && batch.datagram_count < max_segment_count &&
         size_t{batch.datagram_count} * first.size + datagram.size <= max_udp_payload_size &&
         datagram.traffic_class == first.traffic_class && read_selector(datagram) == read_selector(first);
}

uint32_t UdpSender::read_selector(const Datagram& datagram) const {
  if (!options_.selector_offset || *options_.selector_offset + sizeof(uint32_t) > datagram.size) return 0;
  return boost::endian::load_big_u32(&buffer_[datagram.offset + *options_.selector_offset]);
}

void UdpSender::append_payload_vectors(const Batch& batch) {
  const uint8_t* previous_end = nullptr;
  for (uint32_t index = batch.first_index, count = 0; count < batch.datagram_count; ++count) {
    const Datagram& datagram = datagrams_[index];
    uint8_t* data = buffer_.data() + datagram.offset;
    if (data != previous_end) vectors_.push_back({data, 0});
    vectors_.back().iov_len += datagram.size;
    previous_end = data + datagram.size;
    index = datagram.next_index;
  }
}

msghdr UdpSender::build_udp_message(Batch& batch) {
  const size_t first_vector_index = vectors_.size();
  append_payload_vectors(batch);
  const Datagram& first = datagrams_[batch.first_index];
  batch.destination = to_native_address(first.path.remote);
  msghdr header{.msg_name = &batch.destination,
                .msg_namelen = batch.destination.get_size(),
                .msg_iov = &vectors_[first_vector_index],
                .msg_iovlen = vectors_.size() - first_vector_index,
                .msg_control = batch.control.data()};
  if (socket_.has_per_datagram_address()) append_source_address(header, first.path.local);
  if (first.traffic_class != 0) {
    const bool is_ipv4 = first.path.remote.address.is_ipv4();
    append_control_value(header, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_TOS : IPV6_TCLASS,
                         int{first.traffic_class});
  }
  if (transmit_time_ns_ != 0) append_control_value(header, SOL_SOCKET, SCM_TXTIME, transmit_time_ns_);
  if (batch.datagram_count > 1) {
    append_control_value(header, IPPROTO_UDP, UDP_SEGMENT, static_cast<uint16_t>(first.size));
  }
  return header;
}

void UdpSender::write_frame_header(Batch& batch) const {
  const Datagram& first = datagrams_[batch.first_index];
  const size_t payload_size = size_t{batch.datagram_count - 1} * first.size + datagrams_[batch.last_index].size;
  batch.is_frame = options_.frame_socket != nullptr && first.size <= options_.max_segment_size &&
                   options_.frame_socket->write_header(first.path, payload_size, first.size,
                                                       socket_.is_fragmentation_allowed(), batch.frame_header);
}

void UdpSender::send_single_frames() {
  batch_indexes_.clear();
  for (uint32_t index = 0; index < batches_.size(); ++index) {
    Batch& batch = batches_[index];
    batch.takes_frame_batch = batch.is_frame && batch.datagram_count == 1 &&
                              batch.frame_header.size - sizeof(OffloadHeader) + datagrams_[batch.first_index].size <=
                                  FrameBatch::max_frame_size &&
                              (batch.previous_index == no_index || batches_[batch.previous_index].takes_frame_batch);
    if (batch.takes_frame_batch) batch_indexes_.push_back(index);
  }
  std::span<const uint32_t> remaining = batch_indexes_;
  while (remaining.size() >= min_batched_frame_count) {
    const size_t count = std::min(remaining.size(), FrameBatch::max_frame_count);
    send_frame_batch(remaining.first(count));
    remaining = remaining.subspan(count);
  }
  for (const uint32_t index : remaining) batches_[index].takes_frame_batch = false;
}

void UdpSender::send_frame_batch(std::span<const uint32_t> batch_indexes) {
  for (const uint32_t index : batch_indexes) {
    const FrameHeader& header = batches_[index].frame_header;
    const Datagram& datagram = datagrams_[batches_[index].first_index];
    const ByteView headers = ByteView(header.bytes).first(header.size).subspan(sizeof(OffloadHeader));
    const MutableByteView frame =
        options_.frame_batch->append_frame(header.destination.sll_ifindex, headers.size() + datagram.size);
    copy_bytes(headers, frame);
    copy_bytes(ByteView(buffer_).subspan(datagram.offset, datagram.size), frame.subspan(headers.size()));
    complete_checksum(frame.subspan(headers.size() - sizeof(udphdr)), udp_checksum_offset);
  }
  const std::span<const int> error_numbers = options_.frame_batch->send_frames();
  for (size_t index = 0; index < batch_indexes.size(); ++index) {
    if (error_numbers[index] == 0) {
      ++counters_.sent_messages;
      ++counters_.sent_frames;
      ++counters_.batched_frames;
    } else {
      errno = error_numbers[index];
      handle_rejected_batch(batches_[batch_indexes[index]]);
    }
  }
}

msghdr UdpSender::build_message(Batch& batch) {
  if (!batch.is_frame) return build_udp_message(batch);
  FrameHeader& header = batch.frame_header;
  const size_t first_vector_index = vectors_.size();
  vectors_.push_back({header.bytes.data(), header.size});
  append_payload_vectors(batch);
  return {.msg_name = &header.destination,
          .msg_namelen = sizeof header.destination,
          .msg_iov = &vectors_[first_vector_index],
          .msg_iovlen = vectors_.size() - first_vector_index};
}

// Each call covers a run of messages for one socket, so that the messages keep their order.
void UdpSender::send_messages() {
  for (size_t index = 0, run_end = 0; index < messages_.size();) {
    const bool is_frame = batches_[batch_indexes_[index]].is_frame;
    run_end = std::max(run_end, index);
    while (run_end < messages_.size() && batches_[batch_indexes_[run_end]].is_frame == is_frame) ++run_end;
    // After a partial result, the next call starts at the rejected message and reports its error.
    const int sent_count = sendmmsg(is_frame ? options_.frame_socket->get_descriptor() : socket_.get_descriptor(),
                                    &messages_[index], run_end - index, 0);
    if (sent_count > 0) {
      index += sent_count;
      counters_.sent_messages += sent_count;
      counters_.sent_frames += is_frame ? sent_count : 0;
    } else {
      handle_rejected_batch(batches_[batch_indexes_[index++]]);
    }
  }
}

void UdpSender::handle_rejected_batch(const Batch& batch) {
  const bool is_segmented = batch.datagram_count > 1;
  if (batch.is_frame && is_segmented && errno == EINVAL) options_.frame_socket->disable_segmentation();
  // A full queue may have taken some segments. Any other error of a frame may be due to an outdated link.
  const bool is_queue_full = errno == ENOBUFS || errno == EAGAIN;
  if (batch.is_frame ? !is_queue_full : is_segmented && is_segmentation_error(errno)) return send_separately(batch);
  for (uint32_t index = batch.first_index; index != no_index; index = datagrams_[index].next_index) {
    record_failure(index);
  }
}

void UdpSender::send_separately(const Batch& batch) {
  for (uint32_t index = batch.first_index; index != no_index; index = datagrams_[index].next_index) {
    Batch single{.first_index = index, .last_index = index, .datagram_count = 1};
    const msghdr header = build_udp_message(single);
    if (sendmsg(socket_.get_descriptor(), &header, 0) < 0) {
      record_failure(index);
    } else {
      ++counters_.sent_messages;
    }
  }
}

void UdpSender::record_failure(uint32_t index) {
  if (errno == EMSGSIZE && !socket_.is_fragmentation_allowed()) {
    ++counters_.oversized_datagrams;
  } else {
    counters_.last_error_number = errno;
  }
  ++counters_.failed_datagrams;
  failed_indexes_.push_back(index);
}

}  // namespace stackbond
