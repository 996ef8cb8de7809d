#pragma once

#include <absl/strings/escaping.h>

#include <map>

#include "radius/requests.h"

namespace stackbond::radius {

// What one Accounting-Request says.
struct AccountingRecord {
  explicit AccountingRecord(const Packet& request)
      : type(static_cast<StatusType>(std::stoi(request.find_value("Acct-Status-Type").value()))),
        name(request.find_value("User-Name").value_or("")),
        session_id(request.find_value("Acct-Session-Id").value()),
        subscriber_id(static_cast<BundleId>(std::stoul(session_id))),
        start_time(to_wall_time(std::stoll(session_id.substr(session_id.find('-') + 1), nullptr, 16))),
        class_value(absl::HexStringToBytes(request.find_value("Class").value_or("0x").substr(2))),
        byte_count(std::stoull(request.find_value("Acct-Output-Gigawords").value_or("0")) << 32 |
                   std::stoull(request.find_value("Acct-Output-Octets").value_or("0"))) {}

  StatusType type;
  std::string name;
  std::string session_id;
  BundleId subscriber_id;
  WallTime start_time;
  std::string class_value;
  uint64_t byte_count;
};

// The database that all RADIUS servers of a test share, with the behaviour of FreeRADIUS's SQL queries.
struct ModelDatabase {
  struct Account {
    bool is_closed = false;
    bool has_session_limit = false;
    // Besides the Class, which differs in each Access-Accept.
    std::vector<Attribute> reply;
  };

  struct Session {
    std::string name;
    BundleId subscriber_id{};
    std::string class_value;
    // Of the latest record to arrive, and the highest.
    uint64_t byte_count = 0;
    uint64_t max_byte_count = 0;
    bool has_stopped = false;
  };

  [[nodiscard]] bool exceeds_limit(const std::string& name) const {
    return accounts.at(name).has_session_limit && std::ranges::any_of(sessions, [&](const auto& entry) {
             return entry.second.name == name && !entry.second.has_stopped;
           });
  }

  Packet answer_access_request(const std::string& name) {
    const Account& account = accounts.at(name);
    if (is_failed || account.is_closed) return {Code::access_reject};
    if (exceeds_limit(name)) {
      return limit_message.empty() ? Packet{Code::access_reject}
                                   : Packet{Code::access_reject, {{"Reply-Message", limit_message}}};
    }
    Packet response{Code::access_accept, account.reply};
    response.attributes.push_back({"Class", "0x" + absl::BytesToHexString(std::to_string(++acceptance_count))});
    return response;
  }

  void store_record(const AccountingRecord& record) {
    if (record.type == StatusType::accounting_on) {
      ++accounting_on_count;
      return;
    }
    Session& session =
        sessions.try_emplace(record.session_id, Session{record.name, record.subscriber_id, record.class_value})
            .first->second;
    if (record.type == StatusType::start) return;
    session.byte_count = record.byte_count;
    session.max_byte_count = std::max(session.max_byte_count, record.byte_count);
    session.has_stopped |= record.type == StatusType::stop;
  }

  [[nodiscard]] uint64_t sum_bytes(BundleId id, uint64_t Session::*figure = &Session::byte_count) const {
    uint64_t byte_count = 0;
    for (const auto& [session_id, session] : sessions) byte_count += session.subscriber_id == id ? session.*figure : 0;
    return byte_count;
  }

  std::map<std::string, Account> accounts{{"farm", {}}, {"mill", {}}};
  // By Acct-Session-Id.
  std::map<std::string, Session> sessions;
  // The servers then reject each Access-Request, and answer no record.
  bool is_failed = false;
  std::string limit_message = "You are already logged in - access denied";
  // The Class of an Access-Accept is its number.
  int acceptance_count = 0;
  int accounting_on_count = 0;
};

}  // namespace stackbond::radius
