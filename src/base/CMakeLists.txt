stackbond_add_library(base . fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector
  absl::strings Boost::headers tomlplusplus::tomlplusplus)
