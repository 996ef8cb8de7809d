#include "api/subscriber_search.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "ledger/keys.h"
#include "provisioning/prefix_range.h"

namespace stackbond::ctl {
namespace {

// From best to worst.
enum class MatchKind { exact, partial, none };

auto list_bound_prefixes(const ledger::BundleRecord& record) {
  boost::container::small_vector<IpPrefix, 4> prefixes;
  if (record.ipv4_address() != 0) prefixes.push_back({IpAddress::from_ipv4(record.ipv4_address()), 32});
  if (record.ipv6_prefix() != 0) prefixes.push_back(get_ipv6_prefix(record));
  for (const std::string& text : record.routed_prefixes()) {
    if (const auto prefix = IpPrefix::parse(text)) prefixes.push_back(*prefix);
  }
  return prefixes;
}

// No binding is longer than an IPv6 /64, so the rest of an IPv6 address is ignored.
std::optional<PrefixRange> parse_searched_range(const std::string& text) {
  std::optional<IpPrefix> prefix = IpPrefix::parse(text);
  if (const auto address = IpAddress::parse(text)) prefix = {*address, 128};
  if (!prefix || prefix->length == 0) return std::nullopt;
  prefix->length = std::min<uint8_t>(prefix->length, prefix->address.is_ipv4() ? 32 : 64);
  return PrefixRange(*prefix);
}

class SearchPattern {
 public:
  explicit SearchPattern(const std::string& text)
      : text_(absl::AsciiStrToLower(text)),
        range_(parse_searched_range(text)),
        may_be_ipv4_(absl::StrContains(text, '.')),
        may_be_ipv6_(absl::StrContains(text, ':')) {}

  [[nodiscard]] MatchKind match_record(const ledger::BundleRecord& record) const {
    const std::string name = absl::AsciiStrToLower(record.name());
    if (name == text_) return MatchKind::exact;
    MatchKind kind = absl::StrContains(name, text_) ? MatchKind::partial : MatchKind::none;
    for (const IpPrefix& prefix : list_bound_prefixes(record)) {
      if (!(prefix.address.is_ipv4() ? may_be_ipv4_ : may_be_ipv6_)) continue;
      if (range_ && range_->overlaps(PrefixRange(prefix))) return MatchKind::exact;
      if (prefix.to_string().starts_with(text_)) kind = MatchKind::partial;
    }
    return kind;
  }

 private:
  std::string text_;
  std::optional<PrefixRange> range_;
  bool may_be_ipv4_;
  bool may_be_ipv6_;
};

}  // namespace

SearchResult search_subscribers(const std::map<BundleId, ledger::BundleRecord>& records, const std::string& text,
                                size_t max_count) {
  const SearchPattern pattern(text);
  // Shorter names come first, so that numbers in names are in order.
  std::vector<std::tuple<MatchKind, size_t, std::string_view, BundleId>> matches;
  for (const auto& [bundle_id, record] : records) {
    const MatchKind kind = record.is_removed() ? MatchKind::none : pattern.match_record(record);
    if (kind != MatchKind::none) matches.emplace_back(kind, record.name().size(), record.name(), bundle_id);
  }
  SearchResult result{matches.size()};
  const auto end = matches.begin() + static_cast<ptrdiff_t>(std::min(matches.size(), max_count));
  std::ranges::partial_sort(matches, end);
  for (auto match = matches.begin(); match != end; ++match) result.bundle_ids.push_back(std::get<BundleId>(*match));
  return result;
}

}  // namespace stackbond::ctl
