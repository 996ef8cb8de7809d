#include "supervisor/member_files.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration list_timeout = 2s;
// The largest file takes less at 50 Mbit/s.
constexpr Duration transfer_timeout = 60s;

}  // namespace

bool MemberFiles::store_file(const std::string& name, const std::string& content) {
  Request request;
  request.mutable_file()->set_name(name);
  request.mutable_file()->set_content(content);
  listed_names_.reset();
  size_t copy_count = 0;
  for (const auto& [endpoint, names] : list_files()) {
    const std::optional<Status> status = client_.call_supervisor(endpoint, request, transfer_timeout);
    if (status && status->has_file() && status->file().error().empty()) ++copy_count;
  }
  return 2 * copy_count > endpoints_.size();
}

std::optional<std::string> MemberFiles::read_file(const std::string& name) {
  if (!listed_names_) listed_names_ = list_files();
  for (auto& [endpoint, names] : *listed_names_) {
    if (!names.contains(name)) continue;
    try {
      std::optional<std::string> content = read_part(endpoint, name, 0, max_usage_file_size);
      if (content && has_valid_usage_checksum(name, *content)) return content;
    } catch (const std::runtime_error&) {
      names.clear();
    }
  }
  return std::nullopt;
}

std::map<std::string, std::set<std::string>> MemberFiles::list_files() {
  // An etcd without a supervisor may have a host name.
  const auto has_supervisor = [](const std::string& endpoint) {
    return find_member_address(endpoint, Port::supervisor).has_value();
  };
  if (!std::ranges::all_of(endpoints_, has_supervisor)) return {};
  Request request;
  request.mutable_file();
  std::map<std::string, std::set<std::string>> names;
  for (const auto& [endpoint, status] : client_.call_supervisors(request, list_timeout))
    names[endpoint] = {status.file().names().begin(), status.file().names().end()};
  return names;
}

std::vector<BackupSource> MemberFiles::open_saved_ledgers() {
  const std::string name(saved_ledger_file_name);
  std::vector<BackupSource> sources;
  for (const std::string& endpoint : endpoints_) {
    if (!read_part(endpoint, name, 0, 0)) continue;
    sources.push_back({fmt::format("{} of {}", name, endpoint), [this, endpoint, name](uint64_t offset, size_t size) {
                         std::optional<std::string> bytes = read_part(endpoint, name, offset, size);
                         if (!bytes) throw std::runtime_error("another command has opened a ledger meanwhile");
                         return std::move(*bytes);
                       }});
  }
  return sources;
}

std::optional<std::string> MemberFiles::read_part(const std::string& endpoint, const std::string& name, uint64_t offset,
                                                  size_t max_size) {
  Request request;
  request.mutable_file()->set_name(name);
  request.mutable_file()->set_offset(offset);
  request.mutable_file()->set_max_size(max_size);
  std::optional<Status> status = client_.call_supervisor(endpoint, request, transfer_timeout);
  if (!status) throw std::runtime_error(client_.describe_failure(endpoint, Port::supervisor));
  if (!status->has_file())
    throw std::runtime_error(endpoint + " runs an earlier release: restart its stackbond-ledger");
  FileResponse& response = *status->mutable_file();
  if (!response.error().empty()) throw std::runtime_error(fmt::format("{}: {}", endpoint, response.error()));
  return response.has_content() ? std::optional(std::move(*response.mutable_content())) : std::nullopt;
}

}  // namespace stackbond::supervisor
