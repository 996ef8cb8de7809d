#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "radius/server_pool.h"

namespace stackbond::radius {

// A server whose database fails rejects every account. It proves that it works by accepting another one, the control.
// A proxy asks another server for each realm, so the control is of the same realm if that has a valid account.
class ControlAccounts {
 public:
  // Call it whenever a subscriber is added or removed, and for each answer that is stored.
  void set_account(const std::string& name, bool exists, bool is_valid);
  // `send_time` is that of the request.
  void record_acceptance(const std::string& name, size_t server_index, TimePoint send_time);
  void record_rejection(const std::string& name);

  // Returns the servers that have accepted a control for `name` in a request from `start_time` or later. Returns all
  // servers if the group has no other account.
  [[nodiscard]] ServerSet list_working_servers(const std::string& name, TimePoint start_time) const;
  // Selects a control for `name`, unless one was selected just before. Those that were accepted last come first.
  void request_control(const std::string& name, TimePoint now);
  // Returns the names that request_control() has selected.
  std::vector<std::string> take_requested_names() { return std::exchange(requested_names_, {}); }

 private:
  // The valid accounts of one realm, or of the whole group.
  struct Scope {
    // In the order of preference.
    std::list<std::string> names;
    std::map<std::string, std::list<std::string>::iterator> positions;
    // By server, the send time of the latest accepted request.
    std::map<size_t, TimePoint> acceptance_times;
    TimePoint request_time = distant_past;
  };

  std::array<Scope*, 2> list_scopes(const std::string& name);
  // Returns the key of the scope that has the controls for `name`.
  [[nodiscard]] std::string select_scope(const std::string& name) const;

  // By "@" and the realm. The group's key is empty.
  std::map<std::string, Scope> scopes_{{"", {}}};
  std::set<std::string> existing_names_;
  std::vector<std::string> requested_names_;
};

}  // namespace stackbond::radius
