// What a gateway's next process counts of the packets that reach it or its kernel before it has read the ledger.

#include "lab/simulator/memory_count_archive.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

// With the kernel's count for the previous process, and a way to edit the addresses.
class HostArchive final : public CountArchive {
 public:
  Bytes read_bytes(const std::string& name) override { return files_.read_bytes(name); }
  void append_bytes(const std::string& name, ByteView bytes) override { files_.append_bytes(name, bytes); }
  void remove_bytes(const std::string& name) override { files_.remove_bytes(name); }
  [[nodiscard]] uint64_t get_previous_arrival_count(BundleId /*bundle_id*/) const override { return arrival_count; }

  void edit_addresses(const std::function<void(Bytes&)>& edit) {
    const std::string name = "addresses-1-0";
    Bytes bytes = read_bytes(name);
    ASSERT_FALSE(bytes.empty());
    edit(bytes);
    remove_bytes(name);
    append_bytes(name, bytes);
  }

  uint64_t arrival_count = 0;

 private:
  lab::MemoryCountArchive files_;
};

class AddressArchiveTest : public GatewayTest {
 protected:
  AddressArchiveTest() {
    commit_epoch(1, Incarnation{});
    start_process();
    run_ledger();
  }

  void start_process() {
    store_.drop_clients();
    GatewayOptions options{GatewayId{1}, "gateway-0", group_key};
    options.count_archive = archive_;
    gateway_.emplace(options, store_, streams_, core_port_, random_);
  }

  uint64_t count_lost_packets_after_restart(size_t early_packet_count) {
    start_process();
    send_core_packets(early_packet_count);
    run_ledger();
    return get_counters().down().lost_packets();
  }

  std::shared_ptr<HostArchive> archive_ = std::make_shared<HostArchive>();
};

TEST_F(AddressArchiveTest, CountsPacketsBeforeTheLedgerIsRead) { EXPECT_EQ(count_lost_packets_after_restart(3), 3); }

TEST_F(AddressArchiveTest, CountsTheArrivalsOfABundleWithoutARow) {
  archive_->arrival_count = 5;
  EXPECT_EQ(count_lost_packets_after_restart(0), 5);
}

TEST_F(AddressArchiveTest, DiscardsTheAddressesOfAnotherLedger) {
  // The cluster's identifier is the first field.
  archive_->edit_addresses([](Bytes& bytes) { ++bytes[0]; });
  EXPECT_EQ(count_lost_packets_after_restart(3), 0);
}

TEST_F(AddressArchiveTest, ContinuesAfterATruncatedEntry) {
  archive_->edit_addresses([](Bytes& bytes) { bytes.pop_back(); });
  EXPECT_EQ(count_lost_packets_after_restart(3), 0);
  EXPECT_EQ(count_lost_packets_after_restart(3), 3);
}

}  // namespace
}  // namespace stackbond
