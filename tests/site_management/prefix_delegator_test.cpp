#include "agent/prefix_delegator.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/support/dhcp_messages.h"

namespace stackbond {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PrefixDelegatorTest : public testing::Test {
 protected:
  PrefixDelegatorTest() { delegator_.set_prefix(dhcp::site_prefix, 60); }

  std::optional<Bytes> send_message(dhcp::MessageType type, uint8_t client, const IpPrefix& prefix = {}) {
    return delegator_.handle_message(dhcp::make_message(type, client, prefix), dhcp::router_address, now_);
  }

  const std::vector<PrefixLease>& get_leases() { return delegator_.get_record().leases; }

  TimePoint now_;
  PrefixDelegator delegator_{dhcp::server_id, {}, now_};
};

TEST_F(PrefixDelegatorTest, LeasesEachPartOnceAndNeverThatOfTheLan) {
  EXPECT_TRUE(send_message(dhcp::solicit, 1));
  EXPECT_THAT(get_leases(), IsEmpty());
  for (uint8_t client = 1; client <= 20; ++client)
    send_message(dhcp::request, client, make_ipv6_prefix(dhcp::site_prefix.first_subnet + 16 * (client % 2), 60));
  std::set<uint64_t> offsets;
  for (const PrefixLease& lease : get_leases())
    offsets.insert(lease.prefix.address.get_word(0) - dhcp::site_prefix.first_subnet);
  ASSERT_THAT(get_leases(), SizeIs(15));
  EXPECT_THAT(offsets, SizeIs(15));
  EXPECT_EQ(std::pair(*offsets.begin(), *offsets.rbegin()), std::pair(uint64_t{16}, uint64_t{240}));
  send_message(dhcp::release, 3);
  EXPECT_THAT(get_leases(), SizeIs(14));
}

TEST_F(PrefixDelegatorTest, ARouterKeepsItsPrefixAlthoughTheAgentHasLostItsState) {
  const IpPrefix prefix = make_ipv6_prefix(dhcp::site_prefix.first_subnet + 0x70, 60);
  send_message(dhcp::renew, 1, prefix);
  ASSERT_THAT(get_leases(), SizeIs(1));
  EXPECT_EQ(get_leases()[0].prefix, prefix);
  EXPECT_EQ(get_leases()[0].router_address, dhcp::router_address);
  EXPECT_EQ(delegator_.expire_leases(now_), now_ + 1800s);
  EXPECT_EQ(delegator_.expire_leases(now_ + 1800s), no_deadline);
  EXPECT_THAT(get_leases(), IsEmpty());
}

TEST_F(PrefixDelegatorTest, ARenumberingWithdrawsTheFormerPrefixAtTheNextRenewal) {
  send_message(dhcp::request, 1);
  const IpPrefix former_prefix = get_leases().at(0).prefix;
  delegator_.set_prefix({dhcp::site_prefix.first_subnet + 0x100, 56}, 60);
  EXPECT_THAT(get_leases(), IsEmpty());
  const Bytes answer = send_message(dhcp::renew, 1, former_prefix).value();
  EXPECT_THAT(to_byte_string(answer), testing::HasSubstr(to_byte_string(dhcp::make_prefix_option(former_prefix))));
  EXPECT_EQ(get_leases().at(0).prefix.address.get_word(0), former_prefix.address.get_word(0) + 0x100);
}

TEST_F(PrefixDelegatorTest, IgnoresWhatIsNotForIt) {
  const Bytes message = dhcp::make_message(dhcp::request, 1, {});
  for (size_t size = 0; size < message.size(); ++size)
    EXPECT_FALSE(delegator_.handle_message(ByteView(message).first(size), dhcp::router_address, now_)) << size;
  EXPECT_FALSE(delegator_.handle_message(message, IpAddress::parse("2001:db8::1").value(), now_));
  PrefixDelegator other({0, 3, 9}, {}, now_);
  other.set_prefix(dhcp::site_prefix, 60);
  EXPECT_FALSE(other.handle_message(message, dhcp::router_address, now_));
  delegator_.set_prefix({}, 60);
  EXPECT_FALSE(send_message(dhcp::solicit, 1));
}

}  // namespace
}  // namespace stackbond
