#pragma once

#include <boost/locale/utf.hpp>
#include <string>
#include <string_view>

namespace stackbond {

// Returns at most `max_size` bytes of valid UTF-8, in which "?" replaces each control character and invalid sequence.
inline std::string to_printable_utf8(std::string_view text, size_t max_size = SIZE_MAX) {
  namespace utf = boost::locale::utf;
  std::string result;
  for (const auto* position = text.begin(); position != text.end();) {
    const auto* const start = position;
    const utf::code_point code = utf::utf_traits<char>::decode(position, text.end());
    const bool is_printable = utf::is_valid_codepoint(code) && code >= ' ' && (code < 0x7f || code > 0x9f);
    const std::string_view character = is_printable ? std::string_view(start, position) : "?";
    if (character.size() > max_size - result.size()) break;
    result += character;
  }
  return result;
}

}  // namespace stackbond
