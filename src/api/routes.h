#pragma once

// The operations of the API. openapi.json describes each one, and a test compares the two.

#include "api/audit_feed.h"
#include "api/change_queue.h"
#include "api/context_pool.h"
#include "api/group_monitor.h"
#include "api/http_service.h"
#include "api/revision_log.h"
#include "api/token_reader.h"
#include "provisioning/api_tokens.h"

namespace stackbond::ctl {

// What the operations share. Thread-safe, except for follow_ledger().
struct ApiBackend {
  explicit ApiBackend(Context& context);

  void follow_ledger();
  // Throws ApiError while the ledger does not answer, so that no thread waits for it.
  void require_ledger() const;
  // Its ledger client adds to `revisions`.
  std::unique_ptr<Context> create_context();

  // Only for what the configuration sets.
  const Context& configuration;
  RevisionLog revisions;
  GroupMonitor monitor;
  ContextPool contexts;
  // For the requests that take seconds.
  ContextPool slow_contexts;
  std::unique_ptr<Context> change_context;
  ChangeQueue changes{change_context->ledger};
  std::unique_ptr<Context> token_context;
  LedgerClient token_client;
  TokenReader tokens{token_client};
  AuditFeed audit_feed;
};

struct Caller {
  ApiRole role = ApiRole::read;
  // Both are empty without an API token.
  std::string token_name;
  std::string token;
  // Of the token's record.
  Revision token_revision = 0;

  // Returns "token:NAME@ADDRESS", for the audit log. The client of a relay follows.
  [[nodiscard]] std::string get_actor(const ApiRequest& request) const;
};

// One authorized request.
struct ApiCall {
  ApiBackend& backend;
  const ApiRequest& request;
  Caller caller;
  // The part of the path that the route has in braces.
  std::string argument;

  [[nodiscard]] ContextPool::Lease acquire_context() const;
  [[nodiscard]] ContextPool::Lease acquire_slow_context() const;

  // These three read query parameters, and throw std::invalid_argument.
  [[nodiscard]] std::optional<std::string> find_parameter(const std::string& name) const;
  [[nodiscard]] uint32_t get_number(const std::string& name, uint32_t default_value, uint32_t max_value) const;
  [[nodiscard]] Labels get_labels() const;
  // Returns the parameter "limit".
  [[nodiscard]] uint32_t get_limit() const;
};

struct Route {
  std::string_view method;
  std::string_view path;
  ApiRole role;
  std::vector<std::string_view> parameters;
  ApiResponse (*handle_call)(const ApiCall&);
};

std::vector<Route> list_subscriber_routes();
std::vector<Route> list_profile_routes();
std::vector<Route> list_group_routes();
// Returns all three lists.
const std::vector<Route>& get_routes();

ApiResponse make_json_response(const Json& json);
// Adds the report's "warnings".
ApiResponse make_report_response(Report report);

}  // namespace stackbond::ctl
