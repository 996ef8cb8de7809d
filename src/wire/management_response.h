#pragma once

// A management.Response has no size limit. One that exceeds a stream's message travels as several: each begins with a
// zero byte, which begins no Protocol Buffers message, and an empty message follows the last.

#include <optional>
#include <string>

#include "wire/management.pb.h"
#include "wire/secure_stream.h"

namespace stackbond {

inline void send_management_response(const management::Response& response, SecureStream& stream) {
  const std::string bytes = response.SerializeAsString();
  if (bytes.size() <= max_stream_message_size) return stream.send_message(view_bytes(bytes));
  constexpr size_t max_part_size = max_stream_message_size - 1;
  for (size_t offset = 0; offset < bytes.size(); offset += max_part_size)
    stream.send_message(view_bytes('\0' + bytes.substr(offset, max_part_size)));
  stream.send_message({});
}

class ManagementResponseReader {
 public:
  // Sets `response` once it is complete. Returns false if it is malformed.
  [[nodiscard]] bool handle_message(ByteView message, std::optional<management::Response>& response) {
    const bool is_part = !message.empty() && message.front() == 0;
    bytes_.append(message.begin() + (is_part ? 1 : 0), message.end());
    return is_part || response.emplace().ParseFromString(std::exchange(bytes_, {}));
  }

 private:
  std::string bytes_;
};

}  // namespace stackbond
