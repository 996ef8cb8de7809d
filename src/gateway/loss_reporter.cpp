#include "gateway/loss_reporter.h"

namespace stackbond {
namespace {

// The owners have claimed their bundles at the successor by then, and the shard has not yet returned.
constexpr Duration read_count_delay = timing::resume_limit / 2;
constexpr Duration report_interval = standby::lease_duration;
// Keeps a report far below max_stream_message_size.
constexpr size_t max_report_count = 8192;

}  // namespace

void LossReporter::count_dropped_packets(BundleId bundle_id, uint64_t count) {
  context_.counters[GatewayCounter::misrouted_packets] += count;
  dropped_counts_[bundle_id] += count;
}

void LossReporter::record_replaced_tenure(Incarnation tenure, Incarnation successor_tenure) {
  replaced_tenure_ = tenure;
  successor_tenure_ = successor_tenure;
  read_counts_ = context_.forwarder.get_replicator(shard_id_).list_read_counts();
  next_report_time_ = context_.now + read_count_delay;
}

void LossReporter::poll(const ShardRecordCopy& record) {
  if (record.get_tenure() != successor_tenure_) read_counts_.clear();
  if (stream_ && (stream_->is_closed() || context_.now >= stream_->get_receive_time() + report_interval)) {
    stream_.reset();
  }
  if (!report_ && read_counts_.empty() && dropped_counts_.empty()) return;
  if (stream_ || context_.now < next_report_time_) return;
  const std::optional<SocketAddress> address = SocketAddress::parse(record.get_record().trunk_address());
  if (!address) return;
  if (!report_) prepare_report();
  next_report_time_ = context_.now + report_interval;
  stream_.emplace(context_, *address, standby::encode_message<standby::StandbyRecords>(*report_), [this](ByteView) {
    report_.reset();
    if (!read_counts_.empty()) next_report_time_ = context_.now;
    return false;
  });
}

void LossReporter::prepare_report() {
  standby::LossReport& report = report_.emplace(standby::LossReport{shard_id_, replaced_tenure_});
  for (; !read_counts_.empty() && report.read_counts.size() < max_report_count; read_counts_.pop_back()) {
    report.read_counts.push_back(read_counts_.back());
  }
  while (!dropped_counts_.empty() && report.dropped_counts.size() < max_report_count) {
    const auto node = dropped_counts_.extract(dropped_counts_.begin());
    report.dropped_counts.push_back({node.key(), node.mapped()});
  }
}

void LossReporter::apply_dropped_counts() {
  stream_.reset();
  read_counts_.clear();
  while (report_ || !dropped_counts_.empty()) {
    if (!report_) prepare_report();
    context_.forwarder.get_replicator(shard_id_).apply_loss_report(*std::exchange(report_, std::nullopt));
  }
}

}  // namespace stackbond
