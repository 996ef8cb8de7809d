#include "api/conditional_write.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "crypto/primitives.h"

namespace stackbond::ctl {
namespace {

constexpr size_t max_idempotency_key_size = 255;

bool matches_entity_tag(const std::string& header, const std::optional<std::string>& entity_tag) {
  const std::vector<std::string> tags = absl::StrSplit(header, absl::ByAnyChar(", "), absl::SkipEmpty());
  return entity_tag && (header == "*" || std::ranges::count(tags, *entity_tag) > 0);
}

}  // namespace

Key hash_parts(const std::string& first, const std::string& second) {
  return compute_sha256({view_bytes(fmt::format("{} ", first.size())), view_bytes(first), view_bytes(second)});
}

std::string compute_entity_tag(const Json& settings) {
  const Key hash = hash_parts("", settings.dump(-1, ' ', false, Json::error_handler_t::replace));
  return fmt::format("\"{:016x}\"", boost::endian::load_big_u64(hash.data()));
}

ConditionalWrite::ConditionalWrite(const ApiRequest& request, const Caller& caller, const RevisionLog& revisions,
                                   std::string_view kind, std::string name)
    : request_(request),
      revisions_(revisions),
      kind_(kind),
      name_(std::move(name)),
      origin_{caller.get_actor(request), {}, {{make_api_token_key(caller.token_name), caller.token_revision}}} {
  validate_name(kind, name_);
  const std::string key = request.get_header("idempotency-key");
  if (key.size() > max_idempotency_key_size)
    throw std::invalid_argument(fmt::format("the Idempotency-Key exceeds {} characters", max_idempotency_key_size));
  if (key.empty()) return;
  ledger::ApiRequest& identity = origin_.identity.emplace();
  identity.set_key_hash(boost::endian::load_big_u64(hash_parts(fmt::format("{} {}", kind, name_), key).data()));
  identity.set_token_key_hash(boost::endian::load_big_u64(hash_parts(caller.token_name, key).data()));
  identity.set_content_hash(
      boost::endian::load_big_u32(hash_parts(request.method + request.path, request.body).data()));
}

void ConditionalWrite::throw_refusal() const {
  if (refusal_) throw ApiError(*refusal_);
}

bool ConditionalWrite::check_conditions(const ResourceState& state, const RequestState& request_state) {
  const auto& [entity_tag, is_removed] = state;
  refusal_.reset();
  is_repeat_ = request_state.earlier_content_hash.has_value();
  has_found_resource_ = entity_tag.has_value();
  const std::string expected_tags = request_.get_header("if-match");
  const std::string excluded_tags = request_.get_header("if-none-match");
  const TimePoint window_end = request_.arrival_time + concurrency_window;
  if (request_state.is_token_revoked) {
    refusal_.emplace(401, "the token is unknown or revoked");
  } else if (is_repeat_) {
    if (request_state.earlier_content_hash != origin_.identity->content_hash())
      refusal_.emplace(422, "another request has had this Idempotency-Key");
  } else if (request_.is_abandoned()) {
    refusal_.emplace(503, "the client has closed the connection, so the change is not applied");
  } else if (read_clock() > window_end && request_state.fence_revision > revisions_.find_revision(window_end)) {
    refusal_.emplace(503, fmt::format("the request was delayed, and another one may have changed the {} since", kind_));
  } else if (is_removed && request_.method == "DELETE") {
    return true;
  } else if (!entity_tag && request_.method != "PUT") {
    refusal_.emplace(404, fmt::format("no {} is named {}", kind_, name_));
  } else if (!expected_tags.empty() && !matches_entity_tag(expected_tags, entity_tag)) {
    refusal_.emplace(412, fmt::format("the {} has changed since the ETag in If-Match; read it again", kind_));
  } else if (!excluded_tags.empty() && matches_entity_tag(excluded_tags, entity_tag)) {
    refusal_.emplace(412, fmt::format("the {} exists, which If-None-Match excludes", kind_));
  }
  return !is_repeat_ && !refusal_;
}

}  // namespace stackbond::ctl
