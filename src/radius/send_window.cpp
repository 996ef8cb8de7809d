#include "radius/send_window.h"

#include <algorithm>

namespace stackbond::radius {
namespace {

// More at once would overflow a server's socket buffer of the default size.
constexpr size_t max_burst_size = 64;

}  // namespace

void SendWindow::expire_entries(TimePoint now) {
  while (!send_times_.empty() && send_times_.begin()->second <= now - timeout_) send_times_.erase(send_times_.begin());
  // The server needs as long to answer a full window, which must be less than the timeout.
  while (!response_times_.empty() && response_times_.front() <= now - timeout_ * 3 / 4) response_times_.pop_front();
}

size_t SendWindow::get_size() const { return std::max(max_burst_size, response_times_.size()); }

bool SendWindow::is_open(TimePoint now) const {
  if (send_times_.size() < max_burst_size) return true;
  return send_times_.size() < get_size() &&
         std::prev(send_times_.end(), max_burst_size)->second <= now - burst_interval;
}

uint64_t SendWindow::add_request(TimePoint now) {
  send_times_[next_sequence_number_] = now;
  return next_sequence_number_++;
}

void SendWindow::add_response(uint64_t sequence_number, TimePoint now) {
  send_times_.erase(send_times_.begin(), send_times_.upper_bound(sequence_number));
  response_times_.push_back(now);
}

}  // namespace stackbond::radius
