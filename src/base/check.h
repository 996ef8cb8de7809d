#pragma once

namespace stackbond {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace stackbond

// Asserts an internal invariant, in release builds too. No input from the network may reach a failing check.
#define STACKBOND_CHECK(condition)                   \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::stackbond::abort_on_failed_check(#condition, __FILE__, __LINE__))
