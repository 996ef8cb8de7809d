#include "api/routes.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace stackbond::ctl {
namespace {

constexpr int max_context_count = 12;
constexpr int max_slow_context_count = 8;
constexpr Duration context_wait_timeout = 5s;
// Longer than an election in the ledger. Every thread may wait for it when an outage begins.
constexpr Duration token_read_timeout = 3s;

}  // namespace

ApiBackend::ApiBackend(Context& context)
    : configuration(context),
      monitor(context),
      contexts([this] { return create_context(); }, max_context_count, context_wait_timeout),
      slow_contexts([this] { return create_context(); }, max_slow_context_count, 0s),
      change_context(create_context()),
      token_context(create_context()),
      token_client(token_context->store, token_read_timeout),
      audit_feed(context) {
  token_client.record_revision = token_context->ledger.record_revision;
}

std::unique_ptr<Context> ApiBackend::create_context() {
  std::unique_ptr<Context> context = configuration.create_copy();
  context->ledger.record_revision = [this](Revision revision) {
    revisions.record_revision(revision, read_monotonic_clock());
  };
  return context;
}

void ApiBackend::follow_ledger() {
  monitor.follow_ledger();
  audit_feed.follow_ledger();
}

void ApiBackend::require_ledger() const {
  if (monitor.get_mirror().get_age()) throw ApiError(503, "the ledger does not answer, so nothing has been changed");
}

std::string Caller::get_actor(const ApiRequest& request) const {
  // Any client can send this header, so the peer's address stays.
  const std::optional<IpAddress> origin = IpAddress::parse(request.get_header("x-forwarded-for"));
  return fmt::format("token:{}@{}{}", token_name, request.client_address.to_string(),
                     origin ? " for " + origin->to_string() : "");
}

ContextPool::Lease ApiCall::acquire_context() const {
  backend.require_ledger();
  return backend.contexts.acquire_context(caller.get_actor(request));
}

ContextPool::Lease ApiCall::acquire_slow_context() const {
  backend.require_ledger();
  return backend.slow_contexts.acquire_context(caller.get_actor(request));
}

std::optional<std::string> ApiCall::find_parameter(const std::string& name) const {
  if (request.parameters.count(name) > 1) throw std::invalid_argument(name + ": expected one value");
  const auto entry = request.parameters.find(name);
  return entry != request.parameters.end() ? std::optional(entry->second) : std::nullopt;
}

uint32_t ApiCall::get_number(const std::string& name, uint32_t default_value, uint32_t max_value) const {
  const std::optional<std::string> text = find_parameter(name);
  uint32_t value = default_value;
  if (text && (!absl::SimpleAtoi(*text, &value) || value > max_value))
    throw std::invalid_argument(
        fmt::format("{}: expected a number from 0 to {}, got {}", name, max_value, quote_input(*text)));
  return value;
}

Labels ApiCall::get_labels() const {
  Labels labels;
  for (auto [entry, end] = request.parameters.equal_range("label"); entry != end; ++entry)
    parse_label(entry->second, labels);
  return labels;
}

uint32_t ApiCall::get_limit() const { return get_number("limit", /*default_value=*/1000, /*max_value=*/10'000); }

const std::vector<Route>& get_routes() {
  static const std::vector<Route> routes = [] {
    std::vector<Route> list = list_subscriber_routes();
    std::ranges::move(list_profile_routes(), std::back_inserter(list));
    std::ranges::move(list_group_routes(), std::back_inserter(list));
    return list;
  }();
  return routes;
}

ApiResponse make_json_response(const Json& json) {
  return {.body = json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

ApiResponse make_report_response(Report report) {
  report.json["warnings"] = report.warnings;
  return make_json_response(report.json);
}

}  // namespace stackbond::ctl
