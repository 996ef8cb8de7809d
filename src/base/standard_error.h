#pragma once

#include <fmt/core.h>

#include <cstdio>

namespace stackbond {

// Unlike fmt::print(), it does not throw if standard error is unwritable, so the exit status stays as documented.
template <typename... Arguments>
void print_to_standard_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace stackbond
