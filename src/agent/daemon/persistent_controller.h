#pragma once

#include "agent/daemon/record_file.h"
#include "agent/site_controller.h"

namespace stackbond {

// A SiteController that keeps its records in files beside AgentConfig::state_path, and logs their changes.
class PersistentController {
 public:
  // A file that is missing or damaged counts as empty.
  PersistentController(const AgentConfig& local_config, TimePoint now);
  PersistentController(const PersistentController&) = delete;
  PersistentController& operator=(const PersistentController&) = delete;
  ~PersistentController();

  // See SiteController::poll().
  TimePoint poll(Agent& agent, SiteHost& host, TimePoint now);
  [[nodiscard]] SiteController& get_controller() { return controller_; }
  // Names the subscriber in the file of the counts from the next poll() on.
  void set_public_key(const Key& public_key) { public_key_ = public_key; }

 private:
  // `public_key` is zero if there are no `records`, and after reading, so that poll() stores the current id and key.
  struct QuotaFileContent {
    QuotaRecords records;
    Key public_key{};

    friend bool operator==(const QuotaFileContent&, const QuotaFileContent&) = default;
  };

  [[nodiscard]] QuotaFileContent make_quota_file_content(bool is_exact) const;
  void log_changes();

  Key public_key_;
  RecordFile<ProfileRecord> profile_file_;
  RecordFile<QuotaFileContent> quota_file_;
  SiteController controller_;
  // The records change only with this result of the controller's poll(), or with `logged_result_`.
  TimePoint controller_deadline_ = distant_past;
  TimePoint file_deadline_ = no_deadline;
  ProfileResult logged_result_;
  std::map<std::string, QuotaState> logged_quota_states_;
};

}  // namespace stackbond
