#pragma once

#include <map>

#include "backup/usage_archive.h"

namespace stackbond {

class MemoryArchive final : public UsageArchive {
 public:
  bool store_file(const std::string& name, const std::string& content) override {
    if (!has_majority || !has_valid_usage_checksum(name, content)) return false;
    files[name] = content;
    return true;
  }

  std::optional<std::string> read_file(const std::string& name) override {
    return files.contains(name) ? std::optional(files.at(name)) : std::nullopt;
  }

  std::map<std::string, std::string> files;
  bool has_majority = true;
};

}  // namespace stackbond
