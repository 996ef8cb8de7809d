#include "restore/ledger_restore.h"

#include "backup/ledger_scanner.h"
#include "ledger/etcd/etcd_store.h"
#include "restore/backup_path.h"
#include "restore/cluster_creation.h"
#include "restore/key_transfer.h"
#include "restore/ledger_identity.h"
#include "restore/staging_writer.h"
#include "supervisor/member_files.h"

namespace stackbond {
namespace {

// The report is one value of the ledger.
void limit_warnings(backup::RestoreReport& report) {
  constexpr size_t max_total_size = 512 << 10;
  int count = 0;
  for (size_t size = 0; count < report.warnings_size() && size < max_total_size; ++count)
    size += report.warnings(count).size();
  const int excess_count = report.warnings_size() - count;
  if (excess_count == 0) return;
  report.mutable_warnings()->DeleteSubrange(count, excess_count);
  report.add_warnings(fmt::format("{} more warnings are left out", excess_count));
}

BackupSummary add_ledger_copy(const BackupSource& source, CopySet& copies) {
  GroupCopy& group = copies.groups.emplace_back(GroupCopy{
      .source = copies.groups.empty() ? GroupCopy::Source::backup : GroupCopy::Source::member, .name = source.name});
  BackupSummary summary =
      read_backup(source, [&](KeyValue entry) { copies.add_ledger_entry(std::move(entry), group); });
  group.revision = summary.revision;
  group.is_legacy = summary.is_legacy;
  return summary;
}

class LedgerRestore {
 public:
  LedgerRestore(const EtcdOptions& options, Duration timeout, const std::filesystem::path& path,
                const SurveyOptions& survey_options)
      : options_(options),
        timeout_(timeout),
        survey_options_(survey_options),
        backup_(open_backup_file(path)),
        summary_(add_ledger_copy(backup_, copies_)),
        creation_(options, timeout) {
    for (const auto& [id, bundle_copies] : copies_.bundles) copies_.backup_ids.push_back(id);
  }

  RestoreResult run_restore() {
    if (creation_.poll_quorum()) {
      const std::optional<backup::RestoreProgress> progress = take_progress();
      if (!progress) throw std::runtime_error("the ledger has a quorum, and is newer than any backup");
      RestoreResult result = make_result(*progress);
      result.report.add_warnings(
          fmt::format("the command of {} had finished this restore, so this one has changed nothing",
                      format_wall_time(result.restore_time)));
      return result;
    }
    // A silent or foreign process is found before anything is changed, but the records are read only after the last
    // commit.
    checked_copies_ = check_group_reachable(copies_.groups, survey_options_);
    std::optional<backup::RestoreProgress> progress;
    if (creation_.resume_cluster()) progress = fill_cluster();
    while (!progress) {
      creation_.stage_cluster(supervisor::RESTORING);
      progress = fill_cluster();
    }
    creation_.open_cluster();
    take_progress();
    return make_result(*progress);
  }

 private:
  [[nodiscard]] RestoreResult make_result(const backup::RestoreProgress& progress) const {
    return {progress.report(), summary_.creation_time, to_wall_time(progress.start_time()), resumed_key_count_};
  }

  // Deletes and returns the open ledger's record of a restore of this backup, whose result no command has reported.
  std::optional<backup::RestoreProgress> take_progress() {
    EtcdStore store(options_);
    LedgerClient client(store, timeout_);
    const KeyValue entry = client.read_keys({std::string(restore_progress_key)}).front();
    auto progress = parse_ledger_record<backup::RestoreProgress>(entry);
    if (progress.backup_checksum() != summary_.checksum) return std::nullopt;
    client.commit_transactions({make_replacement(entry, std::nullopt)});
    return progress;
  }

  // Returns nothing if the staged cluster is the finished restore of another backup.
  std::optional<backup::RestoreProgress> fill_cluster() {
    const EtcdOptions staging_options = creation_.get_staging_options();
    EtcdStore store(staging_options);
    LedgerClient client(store, timeout_);
    StagingWriter writer(client);
    backup::RestoreProgress progress = writer.claim_cluster(summary_.checksum, read_wall_clock());
    if (progress.backup_checksum() != summary_.checksum) return std::nullopt;
    if (progress.has_report()) return progress;
    const auto scan_cluster = [&](const EntryVisitor& visit_entry) {
      LedgerScanner(staging_options, LedgerScanner::Consistency::linearizable, timeout_)
          .scan_keys(LedgerScanner::Scope::all_keys, visit_entry);
    };
    if (creation_.is_resumed()) scan_cluster([&](const KeyValue& entry) { writer.add_stored_entry(entry); });
    const EntryVisitor write_entry = std::bind_front(&StagingWriter::write_entry, &writer);
    const std::vector<std::string> warnings = transfer_keys(write_entry);
    MergeResult result = merge_with_processes(to_wall_time(progress.start_time()), write_entry);
    result.report.mutable_warnings()->Add(warnings.begin(), warnings.end());
    limit_warnings(result.report);
    if (writer.has_stale_keys()) scan_cluster([&](const KeyValue& entry) { writer.delete_if_stale(entry.key); });
    writer.finish_cluster(result.lineage, result.report);
    resumed_key_count_ = writer.get_resumed_key_count();
    *progress.mutable_report() = std::move(result.report);
    return progress;
  }

  // Adds the members' copies to copies_, and writes the keys that need no merge. Returns warnings.
  std::vector<std::string> transfer_keys(const EntryVisitor& write_entry) {
    supervisor::MemberFiles files(options_);
    std::vector<BackupSource> sources{backup_};
    std::vector<std::string> warnings;
    for (BackupSource& source : files.open_saved_ledgers()) {
      try {
        add_ledger_copy(source, copies_);
        // A learner may have received no key yet.
        if (!copies_.groups.back().entries.empty()) checked_copies_.push_back(copies_.groups.back());
        if (is_foreign_copy(copies_.groups.front(), copies_.groups.back())) {
          copies_.groups.pop_back();
        } else {
          sources.push_back(std::move(source));
        }
      } catch (const std::invalid_argument& error) {
        copies_.groups.pop_back();
        warnings.push_back(fmt::format("the restore may lack a member's changes: {}", error.what()));
      }
    }
    std::ranges::move(check_member_ledgers(checked_copies_), std::back_inserter(warnings));
    KeyTransfer transfer(copies_.groups, files, write_entry);
    for (const size_t index : transfer.get_source_indexes())
      read_backup(sources[index], std::bind_front(&KeyTransfer::transfer_entry, &transfer, index));
    std::ranges::move(transfer.finish_transfer(), std::back_inserter(warnings));
    return warnings;
  }

  MergeResult merge_with_processes(WallTime start_time, const EntryVisitor& write_entry) {
    const GroupState state = survey_group(survey_options_, copies_);
    if (state.server_addresses.empty() && state.gateway_addresses.empty() && survey_options_.stopped_hosts.empty() &&
        creation_.has_waiting_client()) {
      throw std::runtime_error(
          "a client of the lost ledger is running, and the backup names no server or gateway: name one with --query, "
          "or, "
          "if none runs, name any stopped host with --stopped");
    }
    const ChangeStamp stamp{start_time, "restore by " + create_change_stamp().actor, summary_.creation_time};
    MergeResult result = merge_copies(copies_, state, creation_.get_generation(), stamp, write_entry);
    // The gateways have gone on counting meanwhile, and they restart from these keys.
    survey_accounts(state.gateway_addresses, survey_options_, copies_.accounts);
    copies_.accounts.visit_chunks(write_entry);
    return result;
  }

  const EtcdOptions& options_;
  const Duration timeout_;
  const SurveyOptions& survey_options_;
  const BackupSource backup_;
  CopySet copies_;
  const BackupSummary summary_;
  // For check_member_ledgers(): those of the backup, the processes and the members.
  std::vector<GroupCopy> checked_copies_;
  ClusterCreation creation_;
  size_t resumed_key_count_ = 0;
};

}  // namespace

BackupResult back_up_ledger(const EtcdOptions& options, Duration timeout, const std::filesystem::path& path) {
  const auto creation_time = std::chrono::floor<std::chrono::seconds>(read_wall_clock());
  BackupWriter writer(resolve_backup_path(path));
  std::vector<std::string> file_names;
  LedgerScanner scanner(options, LedgerScanner::Consistency::linearizable, timeout);
  const Revision revision = scanner.scan_keys(LedgerScanner::Scope::without_indexes, [&](KeyValue entry) {
    if (entry.key.starts_with(usage_snapshot_prefix))
      file_names.push_back(parse_ledger_record<provisioning::UsageSnapshot>(entry).file_name());
    writer.add_entry(std::move(entry));
  });
  std::erase(file_names, "");
  BackupResult result;
  supervisor::MemberFiles files(options);
  for (const std::string& name : file_names) {
    if (std::optional<std::string> content = files.read_file(name)) {
      writer.add_entry({std::string(usage_file_prefix) + name, std::move(*content)});
    } else {
      result.warnings.push_back(
          fmt::format("the backup lacks the usage snapshot {}, which no member that answers has", name));
    }
  }
  writer.commit_backup(creation_time, revision);
  result.key_count = writer.get_key_count();
  return result;
}

RestoreResult restore_ledger(const EtcdOptions& options, Duration timeout, const std::filesystem::path& path,
                             const SurveyOptions& survey_options) {
  return LedgerRestore(options, timeout, path, survey_options).run_restore();
}

}  // namespace stackbond
