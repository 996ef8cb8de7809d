#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/address.h"

namespace stackbond {

// Alternative sets of addresses of the published name. Attempts to dial take the lists in turn, so a wrong one costs a
// fixed share of them, however long it is.
using AddressLists = std::vector<std::vector<SocketAddress>>;

// The latest DNS answer of each source, and the latest confirmed answer. Any answer may be wrong, because a modem
// without a line may answer every query with its own address. An answer is confirmed if it has a working address of
// each family that has one. Only another confirmed answer replaces the confirmed one.
class ServerAddressBook {
 public:
  static constexpr size_t max_source_count = 8;
  // Of one family in one answer.
  static constexpr size_t max_address_count = 128;

  // Replaces the addresses of one family in the answer of `source`. Returns whether they have changed.
  bool set_addresses(const std::string& source, bool is_ipv4, std::vector<SocketAddress> addresses);
  // Confirms the most recently changed answer that qualifies, if any.
  void confirm_answer(std::span<const SocketAddress> working_addresses);
  // If the answer of `source` qualifies, confirms it, forgets all others and returns true.
  bool try_trust_source(const std::string& source, std::span<const SocketAddress> working_addresses);

  // The most recently changed answer is first, and the confirmed one is last. No list is empty or repeated.
  [[nodiscard]] const AddressLists& get_lists() const { return lists_; }

 private:
  struct Answer {
    std::string source;
    // Sorted, because name servers rotate their records.
    std::vector<SocketAddress> addresses;
  };

  void update_lists();

  // In the order of get_lists().
  std::vector<Answer> answers_;
  std::vector<SocketAddress> confirmed_addresses_;
  AddressLists lists_;
};

}  // namespace stackbond
