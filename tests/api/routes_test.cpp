#include "api/routes.h"

#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include <fstream>

#include "api/request_body.h"

namespace stackbond::ctl {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

nlohmann::json read_openapi_file() {
  return nlohmann::json::parse(std::ifstream(STACKBOND_SOURCE_DIRECTORY "/src/api/openapi.json"));
}

SubscriberChange parse_farm_body(const char* method, const std::string& body) {
  return parse_subscriber_body({.method = method, .headers = {{"content-type", "application/json"}}, .body = body},
                               "farm", {});
}

TEST(OpenApiTest, DescribesEachRouteWithItsRoleAndItsParameters) {
  // The role and the query parameters, by method and path.
  using Operations = std::map<std::string, std::pair<std::string, std::set<std::string>>>;
  const nlohmann::json file = read_openapi_file();
  Operations described;
  for (const auto& [path, operations] : file["paths"].items()) {
    for (const auto& [method, operation] : operations.items()) {
      auto& [role, names] = described[absl::AsciiStrToUpper(method) + ' ' + path];
      role = operation["x-role"];
      for (nlohmann::json parameter : operation.value("parameters", nlohmann::json::array())) {
        if (parameter.contains("$ref"))
          parameter = file.at(nlohmann::json::json_pointer(parameter["$ref"].get<std::string>().substr(1)));
        if (parameter["in"] == "query") names.insert(parameter["name"]);
      }
    }
  }
  Operations routed{{"GET /v1/openapi.json", {"read", {}}}};
  for (const Route& route : get_routes()) {
    auto& [role, names] = routed[std::string(route.method) + ' ' + std::string(route.path)];
    role = get_name(route.role);
    for (const std::string_view name : route.parameters) names.emplace(name);
    EXPECT_TRUE(route.method == "GET" || route.role > ApiRole::read) << route.path;
  }
  EXPECT_THAT(described, testing::ContainerEq(routed));
}

TEST(RequestBodyTest, PatchKeepsAMissingFieldAndPutResetsIt) {
  const std::string body = R"({"down_mbps": 1.5, "labels": {"tier": "gold", "old": null}, "id": 7})";
  const SubscriberChange patch = parse_farm_body("PATCH", body);
  EXPECT_EQ(patch.down_rate_kbps, 1500);
  EXPECT_EQ(patch.labels, (Labels{{"old", ""}, {"tier", "gold"}}));
  EXPECT_FALSE(patch.up_rate_kbps || patch.is_suspended || patch.is_restricted || patch.replaces_labels);
  const SubscriberChange put = parse_farm_body("PUT", body);
  EXPECT_EQ(std::tuple(put.up_rate_kbps, put.is_suspended, put.is_restricted), std::tuple(0U, false, false));
  EXPECT_TRUE(put.replaces_labels);
  EXPECT_FALSE(put.ipv4_address || put.public_key);
}

TEST(RequestBodyTest, NamesTheFieldAndTheCauseOfBadInput) {
  const std::map<std::string, std::string> causes{{"", "expected a JSON object"},
                                                  {"[]", "expected a JSON object"},
                                                  {"{", "not JSON"},
                                                  {std::string(60'000, '['), "not JSON"},
                                                  {"{\"profile\": \"\xff\"}", "not JSON"},
                                                  {R"({"down_mbps": 1e999})", "not JSON"},
                                                  {R"({"down": 1})", "unknown field"},
                                                  {R"({"down_mbps": "1"})", "down_mbps: expected a number"},
                                                  {R"({"up_mbps": 0})", "up_mbps: expected 0.1 to"},
                                                  {R"({"suspended": null})", "suspended: expected true or false"},
                                                  {R"({"name": "mill"})", "name: it differs"},
                                                  {R"({"address": "10.0.0"})", "address: "},
                                                  {R"({"public_key": "x"})", "public_key: "},
                                                  {R"({"routed_prefixes": [1]})", "routed_prefixes: expected a string"},
                                                  {R"({"labels": {"a b": "c"}})", "labels: "},
                                                  {R"({"revoke_key": true})", "needs next_public_key"}};
  for (const auto& [body, cause] : causes) {
    EXPECT_THAT([text = body] { parse_farm_body("PUT", text); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(cause)));
  }
}

// Another exception would end the request with the status of a conflict.
TEST(RequestBodyTest, AnyValueOfAnyDescribedFieldIsAcceptedOrInvalid) {
  const nlohmann::json file = read_openapi_file();
  for (const auto& field : file["components"]["schemas"]["SubscriberChange"]["properties"].items()) {
    for (const char* value : {"null", "true", "-1", "1e300", "18446744073709551615", R"("")", R"("\u0000")", "[]",
                              "[null]", "[[]]", "{}", R"({"": {}})"}) {
      try {
        parse_farm_body("PATCH", "{\"" + field.key() + "\": " + value + '}');
      } catch (const std::invalid_argument& error) {
        EXPECT_THAT(error.what(), testing::Not(HasSubstr("unknown field")));
      }
    }
  }
}

}  // namespace
}  // namespace stackbond::ctl
