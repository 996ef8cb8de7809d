// The operations under /v1/subscribers.

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "api/request_body.h"
#include "api/routes.h"
#include "crypto/primitives.h"
#include "operations/capture_command.h"
#include "operations/speed_test.h"
#include "operations/subscriber_results.h"
#include "provisioning/profiles.h"

namespace stackbond::ctl {
namespace {

constexpr size_t max_idempotency_key_size = 255;

bool is_existing(const Subscriber& subscriber) {
  return subscriber.id != BundleId{} && !subscriber.record.is_removed();
}

ApiError make_unknown_name_error(const std::string& name) { return {404, "no subscriber is named " + name}; }

// The length keeps two lists of parts apart.
Key hash_parts(const std::string& first, const std::string& second) {
  return compute_sha256({view_bytes(fmt::format("{} ", first.size())), view_bytes(first), view_bytes(second)});
}

// The servers' commits do not change it, and neither does the end of a quarantine.
std::string compute_entity_tag(const Subscriber& subscriber) {
  Json settings = describe_settings(subscriber);
  settings.erase("quarantined");
  const Key hash = hash_parts("", settings.dump(-1, ' ', false, Json::error_handler_t::replace));
  return fmt::format("\"{:016x}\"", boost::endian::load_big_u64(hash.data()));
}

bool matches_entity_tag(const std::string& header, const Subscriber& subscriber) {
  const std::vector<std::string> tags = absl::StrSplit(header, absl::ByAnyChar(", "), absl::SkipEmpty());
  return is_existing(subscriber) && (header == "*" || std::ranges::count(tags, compute_entity_tag(subscriber)) > 0);
}

// Checks a request's conditions against the state that its commit replaces.
class ConditionalWrite {
 public:
  explicit ConditionalWrite(const ApiCall& call) : call_(call) {
    validate_subscriber_name(call.argument);
    const std::string key = call.request.get_header("idempotency-key");
    if (key.size() > max_idempotency_key_size)
      throw std::invalid_argument(fmt::format("the Idempotency-Key exceeds {} characters", max_idempotency_key_size));
    if (key.empty()) return;
    const Key content_hash = hash_parts(call.request.method + call.request.path, call.request.body);
    identity_.emplace().set_key_hash(boost::endian::load_big_u64(hash_parts(call.caller.token_name, key).data()));
    identity_->set_content_hash(boost::endian::load_big_u32(content_hash.data()));
  }

  // These two return the subscriber after the request, or as it is now if the request has been applied before.
  Subscriber commit_change(SubscriberChange change) {
    call_.backend.require_ledger();
    change.remote_request = make_remote_request();
    return complete_write(call_.backend.changes.commit_change(change));
  }

  Subscriber commit_removal(LedgerClient& client) {
    return complete_write(remove_subscriber(client, call_.argument, make_remote_request()));
  }

  [[nodiscard]] bool has_created_subscriber() const { return !is_repeat_ && !is_existing(stored_); }

 private:
  RemoteRequest make_remote_request() {
    return {call_.get_actor(), identity_, std::bind_front(&ConditionalWrite::check_state, this)};
  }

  Subscriber complete_write(std::optional<Subscriber> result) {
    if (refusal_) throw ApiError(*refusal_);
    return is_repeat_ ? stored_ : std::move(result).value();
  }

  bool check_state(const Subscriber& stored) {
    stored_ = stored;
    refusal_.reset();
    const auto& requests = stored.record.api_requests();
    const auto earlier =
        identity_ ? std::ranges::find(requests, identity_->key_hash(), &ledger::ApiRequest::key_hash) : requests.end();
    is_repeat_ = earlier != requests.end() || (call_.request.method == "DELETE" && stored.record.is_removed());
    const std::string expected_tags = call_.request.get_header("if-match");
    const std::string excluded_tags = call_.request.get_header("if-none-match");
    if (earlier != requests.end() && earlier->content_hash() != identity_->content_hash()) {
      refusal_.emplace(422, "another request has had this Idempotency-Key");
    } else if (is_repeat_) {
      return false;
    } else if (!is_existing(stored) && call_.request.method != "PUT") {
      refusal_ = make_unknown_name_error(call_.argument);
    } else if (!expected_tags.empty() && !matches_entity_tag(expected_tags, stored)) {
      refusal_.emplace(412, "the subscriber has changed since the ETag in If-Match; read it again");
    } else if (!excluded_tags.empty() && matches_entity_tag(excluded_tags, stored)) {
      refusal_.emplace(412, "the subscriber exists, which If-None-Match excludes");
    }
    return !refusal_;
  }

  const ApiCall& call_;
  std::optional<ledger::ApiRequest> identity_;
  // These three are of the latest attempt.
  Subscriber stored_;
  bool is_repeat_ = false;
  std::optional<ApiError> refusal_;
};

// `confirm` is called only if the subscriber has a fenced owner, and returns why the fence is not confirmed.
ApiResponse make_write_response(const ApiCall& call, const Subscriber& subscriber, unsigned status,
                                const std::function<std::string(Context&)>& confirm) {
  Report report{describe_settings(subscriber), "", make_address_warnings({subscriber})};
  if (subscriber.record.fenced_owner_id() != 0) {
    try {
      report.error = confirm(*call.acquire_context());
    } catch (const std::runtime_error& error) {
      report.error = fmt::format("the change is stored, but no host has confirmed it: {}", error.what());
    }
  }
  if (!report.error.empty()) report.warnings.push_back(report.error);
  ApiResponse response = make_report_response(report);
  response.status = report.error.empty() ? status : 202;
  response.headers["etag"] = compute_entity_tag(subscriber);
  return response;
}

Subscriber read_existing_subscriber(LedgerClient& client, const std::string& name) {
  Subscriber subscriber = find_subscriber(client, name).value_or(Subscriber());
  if (!is_existing(subscriber)) throw make_unknown_name_error(name);
  return subscriber;
}

ApiResponse handle_subscriber_list(const ApiCall& call) {
  SubscriberPage page{.previous_id = BundleId{call.get_number("after", 0, UINT32_MAX)},
                      .max_count = call.get_limit(),
                      .labels = call.get_labels()};
  if (const auto profile = call.find_parameter("profile")) page.profile = parse_profile_name(*profile);
  // A filter reads all subscribers.
  const auto context = page.profile || !page.labels.empty() ? call.acquire_slow_context() : call.acquire_context();
  Json rows = Json::array();
  for (const Subscriber& subscriber : list_subscribers(context->ledger, page))
    rows.push_back(describe_settings(subscriber));
  return make_json_response({{"subscribers", std::move(rows)}});
}

ApiResponse handle_subscriber_read(const ApiCall& call) {
  const Subscriber subscriber = read_existing_subscriber(call.acquire_context()->ledger, call.argument);
  ApiResponse response = make_json_response(describe_settings(subscriber));
  response.headers["etag"] = compute_entity_tag(subscriber);
  return response;
}

ApiResponse handle_subscriber_change(const ApiCall& call) {
  ConditionalWrite write(call);
  const SubscriberChange change =
      parse_subscriber_body(call.request, call.argument, call.backend.configuration.ledger.default_rates);
  const Subscriber subscriber = write.commit_change(change);
  return make_write_response(call, subscriber, write.has_created_subscriber() ? 201 : 200,
                             [&](Context& context) { return confirm_changes(context, {change}, {subscriber}); });
}

ApiResponse handle_subscriber_removal(const ApiCall& call) {
  const Subscriber subscriber = ConditionalWrite(call).commit_removal(call.acquire_context()->ledger);
  return make_write_response(call, subscriber, 200,
                             [&](Context& context) { return confirm_subscriber_fences(context, {subscriber}); });
}

// With an Idempotency-Key the secret follows from the caller's token, so a repeat returns it although it is not stored.
ApiResponse handle_enrolment_token(const ApiCall& call) {
  ConditionalWrite write(call);
  const std::chrono::days validity(
      read_integer_field(parse_body(call.request, {"valid_days"}), "valid_days", 1, 3650).value_or(30));
  const Context& configuration = call.backend.configuration;
  if (!configuration.agent_server || !configuration.group_public_key)
    throw ApiError(409, "the configuration of `stackbondctl web` lacks the table [agent]");
  const std::string key = call.request.get_header("idempotency-key");
  const Key seed = key.empty() ? SystemRandom().generate_array<sizeof(Key)>()
                               : hash_parts(call.caller.token, call.argument + ' ' + key);
  EnrolmentToken token{.group_public_key = *configuration.group_public_key, .server = *configuration.agent_server};
  std::copy_n(seed.begin(), token.secret.size(), token.secret.begin());
  const ledger::Enrolment enrolment = make_enrolment(token.secret, read_wall_clock() + validity);
  const Subscriber subscriber = write.commit_change({.name = call.argument, .enrolment = enrolment});
  if (subscriber.record.enrolment().secret_hash() != enrolment.secret_hash())
    throw ApiError(409, "a later request has replaced the token of this Idempotency-Key");
  token.subscriber_id = subscriber.id;
  return make_json_response({{"name", call.argument},
                             {"token", token.to_string()},
                             {"expiry", format_wall_time(to_wall_time(subscriber.record.enrolment().expiry_time()))}});
}

ApiResponse handle_speed_test(const ApiCall& call) {
  const nlohmann::json body = parse_body(call.request, {"channel", "max_mb"});
  SpeedTestOptions options{call.argument, read_integer_field(body, "channel", 0, max_channel_count - 1)};
  options.megabytes =
      read_integer_field(body, "max_mb", SpeedTestOptions::min_megabytes, SpeedTestOptions::max_megabytes)
          .value_or(options.megabytes);
  const auto context = call.acquire_slow_context();
  read_existing_subscriber(context->ledger, call.argument);
  return make_report_response(run_speed_test(*context, options));
}

ApiResponse handle_capture(const ApiCall& call) {
  // The response is in memory, and takes at most 16 MB.
  constexpr int max_capture_packet_count = 10'000;
  const nlohmann::json body = parse_body(call.request, {"duration_s", "count", "snap_length"});
  CaptureOptions options{.name = call.argument};
  options.duration_s = read_integer_field(body, "duration_s", 1, 60).value_or(5);
  options.max_packet_count =
      read_integer_field(body, "count", 1, max_capture_packet_count).value_or(max_capture_packet_count);
  options.snap_length = read_integer_field(body, "snap_length", 20, max_packet_size).value_or(max_packet_size);
  const auto context = call.acquire_slow_context();
  read_existing_subscriber(context->ledger, call.argument);
  ApiResponse response{.content_type = "application/x-pcapng"};
  const Report report = capture_packets(
      *context, options, /*termination_descriptor=*/-1, [](const std::string& /*gateway_name*/) {},
      [&](std::string_view data) { response.body += data; });
  response.headers["stackbond-missed-packets"] = report.json["missed_packets"].dump();
  return response;
}

}  // namespace

std::vector<Route> list_subscriber_routes() {
  return {{"GET", "/v1/subscribers", ApiRole::read, {"after", "limit", "profile", "label"}, handle_subscriber_list},
          {"GET", "/v1/subscribers/{name}", ApiRole::read, {}, handle_subscriber_read},
          {"PUT", "/v1/subscribers/{name}", ApiRole::provision, {}, handle_subscriber_change},
          {"PATCH", "/v1/subscribers/{name}", ApiRole::provision, {}, handle_subscriber_change},
          {"DELETE", "/v1/subscribers/{name}", ApiRole::provision, {}, handle_subscriber_removal},
          {"POST", "/v1/subscribers/{name}/token", ApiRole::provision, {}, handle_enrolment_token},
          {"POST", "/v1/subscribers/{name}/speed-test", ApiRole::support, {}, handle_speed_test},
          {"POST", "/v1/subscribers/{name}/capture", ApiRole::support, {}, handle_capture}};
}

}  // namespace stackbond::ctl
