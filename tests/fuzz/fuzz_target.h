#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace stackbond {

struct FuzzTarget {
  std::string name;
  // Must return for every input.
  std::function<void(ByteView)> run_input;
  // Returns valid inputs from which the mutations start.
  std::function<std::vector<Bytes>()> make_seeds;
};

std::vector<FuzzTarget> list_link_targets();
std::vector<FuzzTarget> list_group_targets();
std::vector<FuzzTarget> list_format_targets();
std::vector<FuzzTarget> list_radius_targets();
std::vector<FuzzTarget> list_site_targets();

}  // namespace stackbond
