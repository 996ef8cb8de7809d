#pragma once

#include <vector>

#include "wire/channel_header.h"
#include "wire/control.pb.h"

namespace stackbond {

// A control::SiteRequest with the parsed header of its datagram.
struct SiteRequest {
  control::SiteRequest message;
  ChannelHeader header;
  // Set by the coordinator that has authenticated a join request: it names the record's session.
  bool is_resumption = false;
  // The server whose award has carried this request, if any.
  ServerId award_winner_id{};

  [[nodiscard]] ByteView get_datagram() const { return view_bytes(message.datagram()); }
  [[nodiscard]] ServerId get_ingress_id() const { return ServerId(message.ingress_id()); }
  [[nodiscard]] bool is_join() const { return header.type == DatagramType::join_request; }
  [[nodiscard]] bool is_stall_report() const { return header.type == DatagramType::stall_report; }
};

// The requests of one bundle that wait for a decision. It keeps the latest one of each channel and type.
class WaitingRequests {
 public:
  void add_request(const SiteRequest& request) {
    std::erase_if(requests_, [&](const SiteRequest& other) {
      return other.header.channel == request.header.channel && other.header.type == request.header.type;
    });
    requests_.push_back(request);
  }

  [[nodiscard]] const std::vector<SiteRequest>& get_requests() const { return requests_; }
  SiteRequest* find_join() {
    const auto join = std::ranges::find_if(requests_, &SiteRequest::is_join);
    return join == requests_.end() ? nullptr : &*join;
  }
  std::vector<SiteRequest> take_requests() { return std::exchange(requests_, {}); }

 private:
  std::vector<SiteRequest> requests_;
};

}  // namespace stackbond
