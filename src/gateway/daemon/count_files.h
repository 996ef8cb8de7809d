#pragma once

#include <atomic>
#include <filesystem>

#include "gateway/counters/count_archive.h"

namespace stackbond {

// One file per name. The data-plane threads write them, so `directory` should be in memory.
class CountFiles final : public CountArchive {
 public:
  explicit CountFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Bytes read_bytes(const std::string& name) override;
  void append_bytes(const std::string& name, ByteView bytes) override;
  void remove_bytes(const std::string& name) override;

 private:
  std::filesystem::path directory_;
  std::atomic<bool> has_logged_error_ = false;
};

}  // namespace stackbond
