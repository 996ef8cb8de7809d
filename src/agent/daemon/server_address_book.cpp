#include "agent/daemon/server_address_book.h"

#include <algorithm>

namespace stackbond {
namespace {

bool can_confirm(const std::vector<SocketAddress>& answer, std::span<const SocketAddress> working_addresses) {
  const auto has_working_address_of_family = [&](const SocketAddress& example) {
    return std::ranges::any_of(working_addresses, [&](const SocketAddress& entry) {
      return entry.address.is_ipv4() == example.address.is_ipv4() && std::ranges::binary_search(answer, entry);
    });
  };
  return !working_addresses.empty() && std::ranges::all_of(working_addresses, has_working_address_of_family);
}

}  // namespace

bool ServerAddressBook::set_addresses(const std::string& source, bool is_ipv4, std::vector<SocketAddress> addresses) {
  // An AAAA record may have an IPv4-mapped address.
  std::erase_if(addresses, [=](const SocketAddress& entry) { return entry.address.is_ipv4() != is_ipv4; });
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  addresses.resize(std::min(addresses.size(), max_address_count));
  const auto previous = std::ranges::find(answers_, source, &Answer::source);
  if (previous != answers_.end()) {
    std::ranges::copy_if(previous->addresses, std::back_inserter(addresses),
                         [=](const SocketAddress& entry) { return entry.address.is_ipv4() != is_ipv4; });
    std::ranges::sort(addresses);
    if (addresses == previous->addresses) return false;
    answers_.erase(previous);
  }
  answers_.insert(answers_.begin(), {source, std::move(addresses)});
  answers_.resize(std::min(answers_.size(), max_source_count));
  update_lists();
  return true;
}

void ServerAddressBook::confirm_answer(std::span<const SocketAddress> working_addresses) {
  const auto answer = std::ranges::find_if(
      answers_, [&](const Answer& candidate) { return can_confirm(candidate.addresses, working_addresses); });
  if (answer == answers_.end() || answer->addresses == confirmed_addresses_) return;
  confirmed_addresses_ = answer->addresses;
  update_lists();
}

bool ServerAddressBook::try_trust_source(const std::string& source, std::span<const SocketAddress> working_addresses) {
  const auto answer = std::ranges::find(answers_, source, &Answer::source);
  if (answer == answers_.end() || !can_confirm(answer->addresses, working_addresses)) return false;
  confirmed_addresses_ = answer->addresses;
  answers_ = {{source, confirmed_addresses_}};
  update_lists();
  return true;
}

void ServerAddressBook::update_lists() {
  lists_.clear();
  const auto add_list = [this](const std::vector<SocketAddress>& addresses) {
    if (!addresses.empty() && std::ranges::count(lists_, addresses) == 0) lists_.push_back(addresses);
  };
  for (const Answer& answer : answers_) add_list(answer.addresses);
  add_list(confirmed_addresses_);
}

}  // namespace stackbond
