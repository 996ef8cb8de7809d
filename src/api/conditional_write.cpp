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

ConditionalWrite::ConditionalWrite(const ApiCall& call, std::string_view kind) : call_(call), kind_(kind) {
  validate_name(kind, call.argument);
  const std::string key = call.request.get_header("idempotency-key");
  if (key.size() > max_idempotency_key_size)
    throw std::invalid_argument(fmt::format("the Idempotency-Key exceeds {} characters", max_idempotency_key_size));
  if (key.empty()) return;
  const Key key_hash = hash_parts(fmt::format("{} {} {}", call.caller.token_name, kind, call.argument), key);
  const Key content_hash = hash_parts(call.request.method + call.request.path, call.request.body);
  identity_.emplace().set_key_hash(boost::endian::load_big_u64(key_hash.data()));
  identity_->set_content_hash(boost::endian::load_big_u32(content_hash.data()));
}

void ConditionalWrite::throw_refusal() const {
  if (refusal_) throw ApiError(*refusal_);
}

bool ConditionalWrite::check_conditions(const ResourceState& state, std::optional<uint32_t> earlier_content_hash) {
  const auto& [entity_tag, is_removed] = state;
  refusal_.reset();
  is_repeat_ = earlier_content_hash.has_value();
  has_found_resource_ = entity_tag.has_value();
  const std::string expected_tags = call_.request.get_header("if-match");
  const std::string excluded_tags = call_.request.get_header("if-none-match");
  if (is_repeat_) {
    if (earlier_content_hash != identity_->content_hash())
      refusal_.emplace(422, "another request has had this Idempotency-Key");
  } else if (is_removed && call_.request.method == "DELETE") {
    return true;
  } else if (!entity_tag && call_.request.method != "PUT") {
    refusal_.emplace(404, fmt::format("no {} is named {}", kind_, call_.argument));
  } else if (!expected_tags.empty() && !matches_entity_tag(expected_tags, entity_tag)) {
    refusal_.emplace(412, fmt::format("the {} has changed since the ETag in If-Match; read it again", kind_));
  } else if (!excluded_tags.empty() && matches_entity_tag(excluded_tags, entity_tag)) {
    refusal_.emplace(412, fmt::format("the {} exists, which If-None-Match excludes", kind_));
  }
  return !is_repeat_ && !refusal_;
}

}  // namespace stackbond::ctl
