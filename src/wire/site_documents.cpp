#include "wire/site_documents.h"

#include "base/config_settings.h"
#include "base/utf8.h"
#include "crypto/primitives.h"
#include "wire/record_list.h"

namespace stackbond {
namespace {

using SettingsRecords = RecordList<SiteProfile, QuotaCount, DelegatedPrefix, SpeedStep>;
using StatusRecords =
    RecordList<AgentUptime, ProfileResult, ChannelDetails, QuotaStatus, Rationing, DelegatedPrefix, SpeedReport>;

constexpr size_t max_kind_size = 16;

template <typename Records, typename Record>
void append_document_record(const Record& record, Bytes& document) {
  const Bytes encoded = Records::encode_message(record);
  document.insert(document.end(), encoded.begin(), encoded.end());
}

template <typename Record>
void append_bounded(Record record, std::vector<Record>& records) {
  if (records.size() < max_channel_count) records.push_back(std::move(record));
}

struct SettingsReader {
  void operator()(SiteProfile profile) {
    profile.name = to_printable_utf8(profile.name, max_profile_name_size);
    settings.profile = std::move(profile);
  }
  void operator()(QuotaCount count) {
    count.interface = to_printable_utf8(count.interface, max_interface_name_size);
    append_bounded(std::move(count), settings.saved_counts);
  }
  void operator()(DelegatedPrefix prefix) {
    if (prefix.length >= min_delegated_length && prefix.length < 64 && prefix.first_subnet << prefix.length == 0)
      settings.delegated_prefix = prefix;
  }
  void operator()(SpeedStep step) { settings.speed_step = step; }

  SiteSettings settings;
};

struct StatusReader {
  void operator()(AgentUptime uptime) { status.uptime = uptime; }
  void operator()(Rationing rationing) { status.rationing = rationing; }
  void operator()(DelegatedPrefix prefix) { status.delegated_prefix = prefix; }
  void operator()(SpeedReport report) { status.speed_report = report; }
  void operator()(ProfileResult result) {
    result.error = to_printable_utf8(result.error, max_profile_error_size);
    status.profile = std::move(result);
  }
  void operator()(ChannelDetails details) {
    details.kind = to_printable_utf8(details.kind, max_kind_size);
    details.carrier = to_printable_utf8(details.carrier, max_carrier_size);
    if (details.up_loss_permille > 1000) details.up_loss_permille.reset();
    append_bounded(std::move(details), status.channels);
  }
  void operator()(QuotaStatus quota) {
    quota.count.interface = to_printable_utf8(quota.count.interface, max_interface_name_size);
    append_bounded(std::move(quota), status.quotas);
  }

  SiteStatus status;
};

}  // namespace

ProfileId SiteProfile::compute_id() const {
  if (name.empty()) return {};
  return ProfileId{boost::endian::load_big_u64(compute_sha256({encode_to_bytes(*this)}).data()) | 1};
}

Bytes encode_document(const SiteSettings& settings) {
  Bytes document;
  if (settings.profile) append_document_record<SettingsRecords>(*settings.profile, document);
  for (const QuotaCount& count : settings.saved_counts) append_document_record<SettingsRecords>(count, document);
  if (settings.delegated_prefix.length != 0)
    append_document_record<SettingsRecords>(settings.delegated_prefix, document);
  if (settings.speed_step) append_document_record<SettingsRecords>(*settings.speed_step, document);
  return document;
}

Bytes encode_document(const SiteStatus& status) {
  Bytes document;
  append_document_record<StatusRecords>(status.uptime, document);
  append_document_record<StatusRecords>(status.profile, document);
  for (const ChannelDetails& details : status.channels) append_document_record<StatusRecords>(details, document);
  for (const QuotaStatus& quota : status.quotas) append_document_record<StatusRecords>(quota, document);
  if (status.rationing != Rationing()) append_document_record<StatusRecords>(status.rationing, document);
  if (status.delegated_prefix.length != 0) append_document_record<StatusRecords>(status.delegated_prefix, document);
  if (status.speed_report.step_id != 0) append_document_record<StatusRecords>(status.speed_report, document);
  return document;
}

std::optional<SiteSettings> parse_site_settings(ByteView document) {
  SettingsReader reader;
  return SettingsRecords::parse_message(document, reader) ? std::optional(std::move(reader.settings)) : std::nullopt;
}

std::optional<SiteStatus> parse_site_status(ByteView document) {
  StatusReader reader;
  return StatusRecords::parse_message(document, reader) ? std::optional(std::move(reader.status)) : std::nullopt;
}

}  // namespace stackbond
