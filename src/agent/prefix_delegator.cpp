#include "agent/prefix_delegator.h"

#include <algorithm>

#include "crypto/primitives.h"

namespace stackbond {
namespace {

enum class DhcpType : uint8_t { solicit = 1, advertise, request, renew = 5, rebind, reply, release };
enum class DhcpOption : uint16_t { client_id = 1, server_id, ia_na, status = 13, ia_pd = 25, ia_prefix };
enum class DhcpStatus : uint16_t { success = 0, no_addresses = 2, no_prefix = 6 };

// A router learns of a new prefix within the first, and keeps its own through an outage of the agent within the last.
constexpr uint32_t renewal_time_s = 60;
constexpr uint32_t rebind_time_s = 120;
constexpr uint32_t preferred_lifetime_s = 900;
constexpr uint32_t valid_lifetime_s = 1800;
// These keep an answer below 1,280 bytes.
constexpr size_t max_association_count = 4;
constexpr size_t max_requested_prefix_count = 4;

struct Association {
  DhcpOption option{};
  uint32_t id = 0;
  std::vector<IpPrefix> prefixes;
};

struct DhcpRequest {
  DhcpType type{};
  ByteView transaction_id;
  ByteView client_id;
  std::optional<ByteView> server_id;
  std::vector<Association> associations;
};

// Returns whether all options are complete.
bool visit_dhcp_options(ByteReader& reader, const auto& visit_option) {
  while (reader.get_remaining_size() > 0) {
    const auto option = reader.read<DhcpOption>();
    const ByteView value = reader.read_bytes(reader.read<uint16_t>());
    if (reader.is_valid()) visit_option(option, value);
  }
  return reader.is_valid();
}

std::optional<Association> parse_association(DhcpOption option, ByteView value) {
  ByteReader reader(value);
  Association association{option, reader.read<uint32_t>()};
  reader.read_bytes(2 * sizeof(uint32_t));
  const bool is_valid = visit_dhcp_options(reader, [&](DhcpOption inner_option, ByteView inner_value) {
    ByteReader fields(inner_value);
    fields.read_bytes(2 * sizeof(uint32_t));
    const auto length = fields.read<uint8_t>();
    const IpAddress address{fields.read_array<16>()};
    if (inner_option == DhcpOption::ia_prefix && fields.is_valid() && address != IpAddress() &&
        association.prefixes.size() < max_requested_prefix_count) {
      association.prefixes.push_back({address, length});
    }
  });
  return is_valid ? std::optional(std::move(association)) : std::nullopt;
}

std::optional<DhcpRequest> parse_dhcp_request(ByteView message) {
  ByteReader reader(message);
  DhcpRequest request{reader.read<DhcpType>(), reader.read_bytes(3)};
  const bool is_valid = visit_dhcp_options(reader, [&](DhcpOption option, ByteView value) {
    if (option == DhcpOption::client_id) request.client_id = value;
    if (option == DhcpOption::server_id) request.server_id = value;
    if ((option != DhcpOption::ia_pd && option != DhcpOption::ia_na) ||
        request.associations.size() == max_association_count) {
      return;
    }
    if (auto association = parse_association(option, value)) request.associations.push_back(*std::move(association));
  });
  const bool has_client_id =
      !request.client_id.empty() && request.client_id.size() <= PrefixDelegator::max_client_id_size;
  return is_valid && has_client_id ? std::optional(std::move(request)) : std::nullopt;
}

// RFC 8415, section 16.
bool is_for_server(const DhcpRequest& request, ByteView server_id) {
  if (request.type == DhcpType::solicit || request.type == DhcpType::rebind) return !request.server_id;
  return (request.type == DhcpType::request || request.type == DhcpType::renew || request.type == DhcpType::release) &&
         request.server_id && std::ranges::equal(*request.server_id, server_id);
}

void append_dhcp_option(DhcpOption option, ByteView value, Bytes& output) {
  std::ranges::copy(encode_to_bytes(option), std::back_inserter(output));
  std::ranges::copy(encode_to_bytes(value), std::back_inserter(output));
}

void append_prefix_option(const IpPrefix& prefix, bool is_valid, Bytes& output) {
  Bytes value = encode_to_bytes(std::array{is_valid ? preferred_lifetime_s : 0, is_valid ? valid_lifetime_s : 0});
  value.push_back(prefix.length);
  std::ranges::copy(prefix.address.bytes, std::back_inserter(value));
  append_dhcp_option(DhcpOption::ia_prefix, value, output);
}

// A prefix that the client renews and no longer has gets the lifetime 0.
Bytes encode_association(const Association& association, const std::optional<IpPrefix>& prefix, bool is_renewal) {
  Bytes value = encode_to_bytes(std::array{association.id, prefix ? renewal_time_s : 0, prefix ? rebind_time_s : 0});
  if (prefix) {
    append_prefix_option(*prefix, /*is_valid=*/true, value);
  } else {
    const DhcpStatus status =
        association.option == DhcpOption::ia_pd ? DhcpStatus::no_prefix : DhcpStatus::no_addresses;
    append_dhcp_option(DhcpOption::status, encode_to_bytes(status), value);
  }
  for (const IpPrefix& requested : association.prefixes) {
    if (is_renewal && requested != prefix) append_prefix_option(requested, /*is_valid=*/false, value);
  }
  return value;
}

}  // namespace

PrefixDelegator::PrefixDelegator(Bytes server_id, DelegationRecord record, TimePoint now)
    : server_id_(std::move(server_id)),
      record_(std::move(record)),
      expiry_times_(record_.leases.size(), now + valid_lifetime_s * 1s) {}

void PrefixDelegator::set_prefix(DelegatedPrefix site_prefix, uint8_t lease_length) {
  record_.site_prefix = site_prefix;
  // A small prefix still has room for three routers.
  const auto min_length = static_cast<uint8_t>(std::min(site_prefix.length + 2, 64));
  lease_length_ = lease_length == 0 || site_prefix.length == 0 ? 0 : std::max(lease_length, min_length);
  for (size_t index = record_.leases.size(); index-- > 0;) {
    if (!is_leasable(record_.leases[index].prefix)) erase_lease(index);
  }
}

bool PrefixDelegator::is_leasable(const IpPrefix& prefix) const {
  const uint64_t offset = prefix.address.get_word(0) - record_.site_prefix.first_subnet;
  return lease_length_ != 0 && prefix.length == lease_length_ && prefix.address.get_word(1) == 0 && offset != 0 &&
         offset >> (64 - record_.site_prefix.length) == 0 && offset % (uint64_t{1} << (64 - lease_length_)) == 0;
}

size_t PrefixDelegator::find_lease_index(const PrefixLease& lease) const {
  const auto is_same_client = [&](const PrefixLease& other) {
    return other.client_id == lease.client_id && other.association_id == lease.association_id;
  };
  return std::ranges::find_if(record_.leases, is_same_client) - record_.leases.begin();
}

std::optional<IpPrefix> PrefixDelegator::select_prefix(const PrefixLease& lease,
                                                       const std::vector<IpPrefix>& requested_prefixes) const {
  if (const size_t index = find_lease_index(lease); index < record_.leases.size()) return record_.leases[index].prefix;
  if (record_.leases.size() >= max_lease_count) return std::nullopt;
  const auto is_free = [&](const IpPrefix& prefix) {
    return is_leasable(prefix) && std::ranges::count(record_.leases, prefix, &PrefixLease::prefix) == 0;
  };
  if (const auto prefix = std::ranges::find_if(requested_prefixes, is_free); prefix != requested_prefixes.end())
    return *prefix;
  // A router then gets the same prefix again after its lease has ended.
  const uint64_t hash = boost::endian::load_big_u32(compute_sha256({lease.client_id}).data()) + lease.association_id;
  const uint64_t part_count = uint64_t{1} << (lease_length_ - record_.site_prefix.length);
  for (uint64_t step = 0; step < part_count; ++step) {
    const uint64_t offset = (hash + step) % part_count << (64 - lease_length_);
    const IpPrefix prefix = make_ipv6_prefix(record_.site_prefix.first_subnet + offset, lease_length_);
    if (is_free(prefix)) return prefix;
  }
  return std::nullopt;
}

void PrefixDelegator::store_lease(const PrefixLease& lease, TimePoint now) {
  const size_t index = find_lease_index(lease);
  record_.leases.resize(std::max(record_.leases.size(), index + 1));
  expiry_times_.resize(record_.leases.size());
  record_.leases[index] = lease;
  expiry_times_[index] = now + valid_lifetime_s * 1s;
}

void PrefixDelegator::erase_lease(size_t index) {
  record_.leases.erase(record_.leases.begin() + static_cast<ptrdiff_t>(index));
  expiry_times_.erase(expiry_times_.begin() + static_cast<ptrdiff_t>(index));
}

std::optional<Bytes> PrefixDelegator::handle_message(ByteView message, const IpAddress& source, TimePoint now) {
  const std::optional<DhcpRequest> request = parse_dhcp_request(message);
  const bool is_link_local = source.get_word(0) >> 48 == 0xfe80;
  if (!request || lease_length_ == 0 || !is_link_local || !is_for_server(*request, server_id_) ||
      std::ranges::count(request->associations, DhcpOption::ia_pd, &Association::option) == 0) {
    return std::nullopt;
  }
  Bytes answer{to_underlying(request->type == DhcpType::solicit ? DhcpType::advertise : DhcpType::reply)};
  std::ranges::copy(request->transaction_id, std::back_inserter(answer));
  append_dhcp_option(DhcpOption::client_id, request->client_id, answer);
  append_dhcp_option(DhcpOption::server_id, server_id_, answer);
  if (request->type == DhcpType::release)
    append_dhcp_option(DhcpOption::status, encode_to_bytes(DhcpStatus::success), answer);
  const bool is_renewal = request->type == DhcpType::renew || request->type == DhcpType::rebind;
  for (const Association& association : request->associations) {
    const bool is_prefix = association.option == DhcpOption::ia_pd;
    PrefixLease lease{{request->client_id.begin(), request->client_id.end()}, association.id, {}, source};
    if (request->type == DhcpType::release) {
      if (const size_t index = find_lease_index(lease); is_prefix && index < record_.leases.size()) erase_lease(index);
      continue;
    }
    const std::optional<IpPrefix> prefix = is_prefix ? select_prefix(lease, association.prefixes) : std::nullopt;
    lease.prefix = prefix.value_or(IpPrefix());
    if (prefix && request->type != DhcpType::solicit) store_lease(lease, now);
    append_dhcp_option(association.option, encode_association(association, prefix, is_renewal), answer);
  }
  return answer;
}

TimePoint PrefixDelegator::expire_leases(TimePoint now) {
  for (size_t index = expiry_times_.size(); index-- > 0;) {
    if (expiry_times_[index] <= now) erase_lease(index);
  }
  return expiry_times_.empty() ? no_deadline : std::ranges::min(expiry_times_);
}

}  // namespace stackbond
