#pragma once

#include <string>

#include "net/file_descriptor.h"

namespace stackbond {

// Moves the calling thread, and the threads that it starts later, into the namespace that `ip netns` knows as `name`.
// `name` may also be the absolute path of a namespace file. Throws std::system_error.
void enter_network_namespace(const std::string& name);

// Enters a namespace until destruction. A socket stays in the namespace in which it was opened.
class NetworkNamespaceScope {
 public:
  explicit NetworkNamespaceScope(const std::string& name);
  NetworkNamespaceScope(const NetworkNamespaceScope&) = delete;
  NetworkNamespaceScope& operator=(const NetworkNamespaceScope&) = delete;
  ~NetworkNamespaceScope();

 private:
  FileDescriptor previous_namespace_;
};

}  // namespace stackbond
