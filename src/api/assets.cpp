#include "api/assets.h"

namespace stackbond::ctl {

std::optional<ApiResponse> find_asset(const std::string& name) {
  static const std::map<std::string, std::string_view> texts{
#include "api/assets.inc"
  };
  static const std::map<std::string, std::string> types{{"html", "text/html"},
                                                        {"css", "text/css"},
                                                        {"js", "text/javascript"},
                                                        {"svg", "image/svg+xml"},
                                                        {"json", "application/json"}};
  const auto text = texts.find(name);
  if (text == texts.end()) return std::nullopt;
  return ApiResponse{200, std::string(text->second), types.at(name.substr(name.rfind('.') + 1)) + "; charset=utf-8"};
}

}  // namespace stackbond::ctl
