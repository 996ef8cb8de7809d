#include "gateway/path/write_confirmer.h"

#include <utility>

namespace stackbond {
namespace {

// Bounds the history while no probe returns.
constexpr size_t max_confirmation_probe_count = 4096;

}  // namespace

void WriteConfirmer::write_probe(ProbeTarget target, bool is_proof, TimePoint now, ProbeWriter& writer) {
  target.label.kind = ProbeKind::confirmation;
  target.label.sequence = get_next_number();
  writer.write_probe(target);
  probes_.push_back({now, is_proof, is_proof ? WriteVerdict::pending : WriteVerdict::unconfirmed});
  is_requested_ = false;
}

void WriteConfirmer::record_return(const ProbeLabel& label) {
  const uint64_t age = label.get_age(get_next_number() - 1);
  if (age >= probes_.size()) return;
  Probe& probe = probes_[probes_.size() - 1 - age];
  if (probe.is_proof) probe.verdict = WriteVerdict::confirmed;
  returned_send_time_ = std::max(returned_send_time_, probe.send_time);
  silent_round_count_ = 0;
}

void WriteConfirmer::declare_losses(TimePoint time) {
  // The latest obsolete probe stays, because it precedes the packets of the next.
  while (probes_.size() > max_confirmation_probe_count ||
         (probes_.size() > 1 && probes_[1].send_time < obsolete_before_)) {
    probes_.pop_front();
    ++first_number_;
  }
  obsolete_before_ = time;
  for (Probe& probe : probes_) {
    if (probe.send_time >= time) break;
    if (probe.verdict == WriteVerdict::pending) probe.verdict = WriteVerdict::unconfirmed;
  }
}

void WriteConfirmer::reject_pending_probes() {
  for (Probe& probe : probes_) {
    if (probe.verdict == WriteVerdict::pending || &probe == &probes_.back())
      probe = {probe.send_time, /*is_proof=*/false, WriteVerdict::unconfirmed};
  }
}

void WriteConfirmer::discard_probes() {
  first_number_ += probes_.size() + (std::exchange(is_requested_, false) ? 1 : 0);
  probes_.clear();
  silent_round_count_ = suspicion_round_count;
}

WriteVerdict WriteConfirmer::get_verdict(uint64_t number) const {
  if (number >= get_next_number()) return WriteVerdict::pending;
  if (number <= first_number_) return WriteVerdict::unconfirmed;
  const WriteVerdict previous = probes_[number - first_number_ - 1].verdict;
  return previous == WriteVerdict::confirmed ? probes_[number - first_number_].verdict : previous;
}

}  // namespace stackbond
