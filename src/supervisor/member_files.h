#pragma once

// Reads and writes the files that the members' supervisors keep beside etcd's data.

#include <set>

#include "backup/backup_file.h"
#include "backup/usage_archive.h"
#include "supervisor/member_client.h"

namespace stackbond::supervisor {

// A backup of the keys that an unfinished restore has replaced at a member.
inline constexpr std::string_view saved_ledger_file_name = "restore.snapshot";
// Several times the usage snapshot of 1,000,000 subscribers.
inline constexpr int max_usage_file_size = 256 << 20;

class MemberFiles final : public UsageArchive {
 public:
  explicit MemberFiles(const EtcdOptions& options) : endpoints_(options.endpoints), client_(options) {}

  bool store_file(const std::string& name, const std::string& content) override;
  std::optional<std::string> read_file(const std::string& name) override;
  // Returns the names of the UsageArchive's files at each member that answers, by endpoint.
  std::map<std::string, std::set<std::string>> list_files();

  // Returns the saved ledger of each member that has one. Both this function and the sources throw std::runtime_error
  // if a member does not answer. The sources must not outlive this object.
  std::vector<BackupSource> open_saved_ledgers();

 private:
  // Returns nothing if the member lacks the file. Throws std::runtime_error.
  std::optional<std::string> read_part(const std::string& endpoint, const std::string& name, uint64_t offset,
                                       size_t max_size);

  std::vector<std::string> endpoints_;
  MemberClient client_;
  // Where read_file() looks. A silent member thus delays only the first of several reads.
  std::optional<std::map<std::string, std::set<std::string>>> listed_names_;
};

}  // namespace stackbond::supervisor
