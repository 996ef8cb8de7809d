#pragma once

// The file that each process of a multi-host run leaves: a JSON object in CBOR, compressed with Zstandard. Events have
// the encoding of a history file, so a record is for the program version and architecture that wrote it.

#include <filesystem>

#include "lab/checker/report.h"
#include "lab/hosts/host_run.h"
#include "lab/run/generator_report.h"

namespace stackbond::lab {

using Json = nlohmann::json;

inline constexpr std::string_view record_extension = ".record";

struct HostRecord {
  HostId id;
  // 0 if the process ended before the run started.
  uint64_t run_id = 0;
  std::vector<std::string> failures;
  std::vector<std::string> invalid_reasons;
  // Depends on the role.
  Json content = Json::object();
};

// Writes a new file in `directory`, so that a restarted process replaces no record. Both throw std::runtime_error.
void write_host_record(const std::filesystem::path& directory, const HostRecord& record);
HostRecord read_host_record(const std::filesystem::path& path);

Json encode_binary(std::string_view bytes);
std::string decode_binary(const Json& value);

// Collects events for a record.
class EventBuffer final : public EventSink {
 public:
  void record_event(const Event& event) override;
  [[nodiscard]] Json encode_events() const;

 private:
  std::string buffer_;
};

// Takes the result of EventBuffer::encode_events().
void replay_encoded_events(const Json& events, size_t site_count, EventSink& sink);

// NOLINTBEGIN(readability-identifier-naming)
void to_json(Json& value, const Histogram& histogram);
void from_json(const Json& value, Histogram& histogram);
// Only what the checks of packets find.
void to_json(Json& value, const Findings& findings);
void from_json(const Json& value, Findings& findings);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardStatistics, lag, sent_datagram_count, received_datagram_count,
                                   lost_datagram_count, cpu_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoreStatistics, sent_packet_count, dropped_datagram_count, malformed_datagram_count)
// NOLINTEND(readability-identifier-naming)

}  // namespace stackbond::lab
