// The operations under /v1/subscribers.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "api/conditional_write.h"
#include "api/request_body.h"
#include "operations/capture_command.h"
#include "operations/speed_test.h"
#include "operations/subscriber_results.h"
#include "provisioning/profiles.h"

namespace stackbond::ctl {
namespace {

bool is_existing(const Subscriber& subscriber) {
  return subscriber.id != BundleId{} && !subscriber.record.is_removed();
}

// The servers' commits do not change it, and neither does the end of a quarantine.
std::string compute_subscriber_tag(const Subscriber& subscriber) {
  Json settings = describe_settings(subscriber);
  settings.erase("quarantined");
  return compute_entity_tag(settings);
}

class SubscriberWrite : public ConditionalWrite {
 public:
  explicit SubscriberWrite(const ApiCall& call) : ConditionalWrite(call, "subscriber"), backend_(call.backend) {}

  // These two return the subscriber after the request, or as it is now if the request has been applied before.
  Subscriber commit_change(SubscriberChange change) {
    backend_.require_ledger();
    change.remote_request = make_subscriber_request();
    return complete_write(backend_.changes.commit_change(change));
  }

  Subscriber commit_removal(LedgerClient& client, const std::string& name) {
    return complete_write(remove_subscriber(client, name, make_subscriber_request()));
  }

 private:
  RemoteRequest<Subscriber> make_subscriber_request() {
    return make_remote_request<Subscriber>([this](const Subscriber& stored) {
      stored_ = stored;
      return is_existing(stored) ? ResourceState{compute_subscriber_tag(stored)}
                                 : ResourceState{.is_removed = stored.record.is_removed()};
    });
  }

  Subscriber complete_write(std::optional<Subscriber> result) {
    throw_refusal();
    if (!is_repeat()) return std::move(result).value();
    if (stored_.id == BundleId{}) throw ApiError(503, "a request with this Idempotency-Key is adding the subscriber");
    return stored_;
  }

  ApiBackend& backend_;
  // Of the latest attempt.
  Subscriber stored_;
};

// `confirm` is called only if a present or former owner must apply the change, and returns why that is not confirmed.
ApiResponse make_write_response(const ApiCall& call, const Subscriber& subscriber, unsigned status,
                                const std::function<std::string(Context&)>& confirm) {
  Report report{describe_settings(subscriber), "", make_address_warnings({subscriber})};
  if (subscriber.record.fenced_owner_id() != 0 || subscriber.record.has_unapplied_change()) {
    try {
      report.error = confirm(*call.acquire_context());
    } catch (const std::runtime_error& error) {
      report.error = fmt::format("the change is stored, but no host has confirmed it: {}", error.what());
    }
  }
  if (!report.error.empty()) report.warnings.push_back(report.error);
  ApiResponse response = make_report_response(report);
  response.status = report.error.empty() ? status : 202;
  response.headers["etag"] = compute_subscriber_tag(subscriber);
  return response;
}

Subscriber read_existing_subscriber(LedgerClient& client, const std::string& name) {
  Subscriber subscriber = find_subscriber(client, name).value_or(Subscriber());
  if (!is_existing(subscriber)) throw ApiError(404, "no subscriber is named " + name);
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
  response.headers["etag"] = compute_subscriber_tag(subscriber);
  return response;
}

ApiResponse handle_subscriber_change(const ApiCall& call) {
  SubscriberWrite write(call);
  const SubscriberChange change =
      parse_subscriber_body(call.request, call.argument, call.backend.configuration.ledger.default_rates);
  const Subscriber subscriber = write.commit_change(change);
  return make_write_response(call, subscriber, write.is_repeat() || write.has_found_resource() ? 200 : 201,
                             [&](Context& context) { return confirm_changes(context, {change}, {subscriber}); });
}

ApiResponse handle_subscriber_removal(const ApiCall& call) {
  const Subscriber subscriber = SubscriberWrite(call).commit_removal(call.acquire_context()->ledger, call.argument);
  return make_write_response(call, subscriber, 200,
                             [&](Context& context) { return confirm_subscriber_fences(context, {subscriber}); });
}

// With an Idempotency-Key the secret follows from the caller's token, so a repeat returns it although it is not stored.
// It also follows from the expiry time, so no later request can make a used secret valid again.
ApiResponse handle_enrolment_token(const ApiCall& call) {
  SubscriberWrite write(call);
  const std::chrono::days validity(
      read_integer_field(parse_body(call.request, {"valid_days"}), "valid_days", 1, 3650).value_or(30));
  const Context& configuration = call.backend.configuration;
  if (!configuration.agent_server || !configuration.group_public_key)
    throw ApiError(409, "the configuration of `stackbondctl web` lacks the table [agent]");
  const std::string key = call.request.get_header("idempotency-key");
  const std::string seed =
      key.empty() ? to_byte_string(SystemRandom().generate_array<sizeof(Key)>()) : call.caller.token;
  EnrolmentToken token{.group_public_key = *configuration.group_public_key, .server = *configuration.agent_server};
  const auto derive_enrolment = [&](WallTime expiry_time) {
    const Key hash = hash_parts(seed, fmt::format("{} {} {}", call.argument, to_stored_time(expiry_time), key));
    std::copy_n(hash.begin(), token.secret.size(), token.secret.begin());
    return make_enrolment(token.secret, expiry_time);
  };
  const Subscriber subscriber =
      write.commit_change({.name = call.argument, .enrolment = derive_enrolment(read_wall_clock() + validity)});
  const ledger::Enrolment& enrolment = subscriber.record.enrolment();
  if (enrolment.secret_hash() != derive_enrolment(to_wall_time(enrolment.expiry_time())).secret_hash())
    throw ApiError(
        409, "a later request has replaced the token of this Idempotency-Key, or another API token has created it");
  token.subscriber_id = subscriber.id;
  return make_json_response({{"name", call.argument},
                             {"token", token.to_string()},
                             {"expiry", format_wall_time(to_wall_time(enrolment.expiry_time()))}});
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
  if (!report.warnings.empty())
    response.headers["stackbond-warnings"] = absl::CHexEscape(absl::StrJoin(report.warnings, "; "));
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
