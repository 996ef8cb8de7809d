#pragma once

#include "ledger/site_log.h"
#include "multilink/owner_link.h"
#include "wire/site_documents.h"

namespace stackbond {

// Finds the changes of a site and its channels that last long enough for the ledger's SiteLog.
class SiteObserver {
 public:
  // The time between two calls of observe_site().
  static constexpr Duration interval = 1s;
  // Longer than a failover, after which the site has had no outage of its own.
  static constexpr Duration min_silence = 5s;

  void start_term(TimePoint now) { term_start_time_ = now; }
  // The kinds or the carriers of the channels may have changed.
  void handle_details_changed() { is_settled_ = false; }
  // Returns nothing unless the result differs from the previous one. `status` is null until the term has one. The site
  // counts as silent after `max_silence`.
  std::optional<SiteObservation> observe_site(const OwnerLink& link, const SiteStatus* status, Duration max_silence,
                                              TimePoint now);

 private:
  struct Failure {
    TimePoint report_time = no_deadline;
    TimePoint start_time;
  };

  ChannelObservation observe_channel(const OwnerLink& link, ChannelIndex index, const ReportedChannel& reported,
                                     TimePoint now);

  // While this is set, only silence or another `report_` changes the result.
  bool is_settled_ = false;
  bool is_silent_ = false;
  Bytes report_;
  TimePoint term_start_time_;
  // The previous result, without the ages. Nothing before the first one and after silence.
  std::optional<std::vector<ChannelObservation>> channels_;
  std::vector<Failure> failures_;
};

}  // namespace stackbond
