#pragma once

#include <map>

#include "gateway/counters/count_archive.h"

namespace stackbond::lab {

class MemoryCountArchive final : public CountArchive {
 public:
  Bytes read_bytes(const std::string& name) override { return contents_[name]; }
  void append_bytes(const std::string& name, ByteView bytes) override {
    std::ranges::copy(bytes, std::back_inserter(contents_[name]));
  }
  void remove_bytes(const std::string& name) override { contents_.erase(name); }

 private:
  std::map<std::string, Bytes> contents_;
};

}  // namespace stackbond::lab
