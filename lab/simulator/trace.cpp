#include "lab/simulator/trace.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "lab/simulator/virtual_thread.h"

namespace stackbond::lab {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(std::function<Duration()> get_time) : get_time_(std::move(get_time)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {  // NOLINT(readability-identifier-naming)
    fmt::print("{:10.6f} {:<12} {}\n", to_seconds(get_time_()), VirtualThread::get_current_name(), message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }  // NOLINT(readability-identifier-naming)

  std::function<Duration()> get_time_;
};

struct EventTracer {
  uint32_t site_index = 0;
  Duration time{};

  template <typename Data>
  void operator()(const Data& /*data*/) const {}
  void operator()(const SessionStarted& /*data*/) const { spdlog::debug("site-{} session started", site_index); }
  void operator()(const SessionEnded& /*data*/) const { spdlog::debug("site-{} session ended", site_index); }
  void operator()(const PowerLost& /*data*/) const { spdlog::debug("site-{} lost power", site_index); }
  void operator()(const JoinStarted& data) const {
    spdlog::debug("site-{} channel {} dials", site_index, data.channel);
  }
  void operator()(const JoinAccepted& data) const {
    spdlog::debug("site-{} channel {} accepted", site_index, data.channel);
  }
  void operator()(const JoinRefused& data) const {
    spdlog::debug("site-{} channel {} refused: {}", site_index, data.channel, get_name(data.reason));
  }
  void operator()(const ResumptionRefused& data) const {
    spdlog::debug("site-{} resumption refused: {}", site_index, get_name(data.reason));
  }
  void operator()(const TermStarted& data) const {
    spdlog::debug("site-{} term {}.{} at server-{}", site_index, to_underlying(data.term.epoch), data.term.claim_index,
                  to_underlying(data.owner) - 1);
  }
  void operator()(const PacketsSkipped& data) const {
    spdlog::debug("site-{} skipped down [{}, {}): {}", site_index, data.range.begin, data.range.end,
                  get_name(data.reason));
  }
  void operator()(const ServiceOutage& data) const {
    spdlog::info("outage of kind {} from {:.3f} s to {:.3f} s", get_name(data.kind), to_seconds(time),
                 to_seconds(data.end));
  }
  void operator()(const PacketOffered& data) const {
    spdlog::trace("site-{} offered {} id={}", site_index, get_name(data.direction), data.packet.id);
  }
  void operator()(const PacketRouted& data) const {
    spdlog::trace("site-{} routed down id={} gateway_id={} has_arrived={}", site_index, data.packet_id,
                  to_underlying(data.gateway), data.has_arrived);
  }
  void operator()(const PacketNumbered& data) const {
    spdlog::trace("site-{} numbered up id={} sequence={}", site_index, data.packet_id, data.sequence);
  }
  void operator()(const PacketDelivered& data) const {
    spdlog::trace("site-{} delivered {} id={} sequence={}", site_index, get_name(data.direction), data.packet.id,
                  data.sequence);
  }
  void operator()(const PacketsAcknowledged& data) const {
    spdlog::trace("site-{} acknowledged [{}, {}) is_delivered={}", site_index, data.range.begin, data.range.end,
                  data.is_delivered);
  }
};

}  // namespace

void configure_trace(int verbosity, std::function<Duration()> get_time) {
  constexpr std::array levels{spdlog::level::off, spdlog::level::info, spdlog::level::debug, spdlog::level::trace};
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("simulator", std::make_shared<TraceSink>(std::move(get_time))));
  spdlog::set_level(levels.at(static_cast<size_t>(std::min(verbosity, 3))));
}

void trace_event(const Event& event) { std::visit(EventTracer{event.site_index, event.time}, event.data); }

}  // namespace stackbond::lab
