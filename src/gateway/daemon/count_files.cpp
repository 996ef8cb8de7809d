#include "gateway/daemon/count_files.h"

#include <spdlog/spdlog.h>

#include <fstream>

namespace stackbond {

Bytes CountFiles::read_bytes(const std::string& name) {
  std::ifstream file(directory_ / name, std::ios::binary);
  return {std::istreambuf_iterator(file), {}};
}

void CountFiles::append_bytes(const std::string& name, ByteView bytes) {
  std::ofstream file(directory_ / name, std::ios::binary | std::ios::app);
  if (!(file << to_byte_string(bytes) << std::flush) && !has_logged_error_.exchange(true))
    spdlog::error("cannot save counts for the next process: path={}", (directory_ / name).string());
}

void CountFiles::remove_bytes(const std::string& name) {
  std::error_code ignored_error;
  std::filesystem::remove(directory_ / name, ignored_error);
}

}  // namespace stackbond
