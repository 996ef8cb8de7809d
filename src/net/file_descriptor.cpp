#include "net/file_descriptor.h"

#include <cerrno>
#include <string>
#include <system_error>

namespace stackbond {

void throw_system_error(std::string_view action) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), std::string(action));
}

}  // namespace stackbond
