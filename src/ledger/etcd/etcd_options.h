#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace stackbond {

struct EtcdOptions {
  // The client address of each member, as "HOST:PORT".
  std::vector<std::string> endpoints;
  // PEM files. `ca_file` turns TLS on; the other two add a client certificate.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

}  // namespace stackbond
