#include "radius/control_accounts.h"

#include <algorithm>

namespace stackbond::radius {
namespace {

constexpr Duration min_control_interval = 1s;

std::string get_realm_key(const std::string& name) {
  const size_t index = name.rfind('@');
  return index != std::string::npos ? name.substr(index) : "@";
}

}  // namespace

std::array<ControlAccounts::Scope*, 2> ControlAccounts::list_scopes(const std::string& name) {
  return {&scopes_[""], &scopes_[get_realm_key(name)]};
}

std::string ControlAccounts::select_scope(const std::string& name) const {
  const auto realm = scopes_.find(get_realm_key(name));
  const bool has_control = realm != scopes_.end() && realm->second.names.size() > realm->second.positions.count(name);
  return has_control ? realm->first : "";
}

void ControlAccounts::set_account(const std::string& name, bool exists, bool is_valid) {
  if (exists) {
    existing_names_.insert(name);
  } else {
    existing_names_.erase(name);
  }
  for (Scope* const scope : list_scopes(name)) {
    if (is_valid == scope->positions.contains(name)) continue;
    if (is_valid) {
      scope->positions[name] = scope->names.insert(scope->names.begin(), name);
    } else {
      scope->names.erase(scope->positions.extract(name).mapped());
    }
  }
}

void ControlAccounts::record_acceptance(const std::string& name, size_t server_index, TimePoint send_time) {
  set_account(name, /*exists=*/true, /*is_valid=*/true);
  for (Scope* const scope : list_scopes(name)) {
    scope->names.splice(scope->names.begin(), scope->names, scope->positions.at(name));
    TimePoint& time = scope->acceptance_times.try_emplace(server_index, send_time).first->second;
    time = std::max(time, send_time);
  }
}

void ControlAccounts::record_rejection(const std::string& name) {
  for (Scope* const scope : list_scopes(name)) {
    if (scope->positions.contains(name))
      scope->names.splice(scope->names.end(), scope->names, scope->positions.at(name));
  }
}

ServerSet ControlAccounts::list_working_servers(const std::string& name, TimePoint start_time) const {
  ServerSet servers;
  if (existing_names_.size() <= 1) return servers.set();
  for (const auto& [index, time] : scopes_.at(select_scope(name)).acceptance_times) servers[index] = time >= start_time;
  return servers;
}

void ControlAccounts::request_control(const std::string& name, TimePoint now) {
  Scope& scope = scopes_.at(select_scope(name));
  const auto control = std::ranges::find_if(scope.names, [&](const std::string& other) { return other != name; });
  if (control == scope.names.end() || now < scope.request_time + min_control_interval) return;
  scope.request_time = now;
  requested_names_.push_back(*control);
  // Unless it is accepted, the next request takes another account.
  scope.names.splice(scope.names.end(), scope.names, control);
}

}  // namespace stackbond::radius
