#include "monitoring/http_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <fstream>
#include "monitoring/http_listener.h"
#include "net/daemon_main.h"
#include "tests/support/raw_connection.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const SocketAddress loopback_address = *SocketAddress::parse("127.0.0.1:0");
const std::string token = "0123456789abcdef";

class HttpServerTest : public testing::Test {
 protected:
  httplib::Client start_server(const std::string& required_token) {
    const auto echo_text = [](const QueryParameters& parameters) {
      if (!parameters.contains("text")) throw std::invalid_argument("expected text");
      return HttpResponse{.body = parameters.find("text")->second};
    };
    const auto throw_error = [](const QueryParameters&) -> HttpResponse { throw std::runtime_error("no answer"); };
    server.emplace(HttpOptions{loopback_address, required_token},
                   HttpRoutes{{"/echo", echo_text}, {"/error", throw_error}});
    server->start();
    return httplib::Client("127.0.0.1", server->get_address().port);
  }

  std::optional<HttpServer> server;
};

TEST_F(HttpServerTest, MapsResultsAndErrorsToStatusCodes) {
  httplib::Client client = start_server("");
  EXPECT_EQ(client.Get("/echo?text=a%20b")->body, "a b");
  EXPECT_EQ(client.Get("/echo")->status, 400);
  EXPECT_EQ(client.Get("/absent")->status, 404);
  EXPECT_EQ(client.Delete("/echo?text=a")->status, 405);
  EXPECT_EQ(client.Get("/error")->status, 503);
  EXPECT_EQ(client.Get("/error")->body, "no answer\n");
}

TEST_F(HttpServerTest, RequiresTheCurrentToken) {
  httplib::Client client = start_server(token);
  const auto get_status = [&](const httplib::Headers& headers) { return client.Get("/echo?text=a", headers)->status; };
  EXPECT_EQ(get_status({}), 401);
  EXPECT_EQ(get_status({{"Authorization", "Basic %%"}}), 401);
  EXPECT_EQ(get_status({{"Authorization", "Bearer " + token.substr(1)}}), 401);
  EXPECT_EQ(get_status({{"Authorization", "Bearer " + token}}), 200);
  EXPECT_EQ(get_status({httplib::make_basic_authentication_header("anyone", token)}), 200);
  server->set_token("another " + token);
  EXPECT_EQ(get_status({{"Authorization", "Bearer " + token}}), 401);
}

TEST_F(HttpServerTest, RefusesOtherHostNamesWithoutAToken) {
  httplib::Client client = start_server("");
  EXPECT_EQ(client.Get("/echo?text=a", {{"Host", "site.example:4706"}})->status, 403);
  EXPECT_EQ(client.Get("/echo?text=a", {{"Host", "localhost:4706"}})->status, 200);
  EXPECT_EQ(client.Get("/echo?text=a", {{"Host", "[::1]:4706"}})->status, 200);
}

TEST_F(HttpServerTest, AnswersBesideSilentAndIncompleteRequests) {
  raise_descriptor_limit();
  httplib::Client client = start_server(token);
  client.set_bearer_token_auth(token);
  std::deque<RawConnection> connections;
  for (size_t index = 0; index < 2 * HttpListener::max_connection_count; ++index)
    connections.emplace_back(server->get_address()).send_text(index % 2 == 0 ? "" : "GET /echo HTTP/1.1\r\nHost:");
  const httplib::Result result = client.Get("/echo?text=a");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->body, "a");
  EXPECT_EQ(connections[HttpListener::max_connection_count].read_until_closed(), "");
}

TEST_F(HttpServerTest, RefusesOversizedAndMalformedRequests) {
  start_server("");
  const auto send_request = [&](const std::string& request) {
    RawConnection connection(server->get_address());
    connection.send_text(request);
    return connection.read_until_closed();
  };
  EXPECT_THAT(send_request(std::string(HttpListener::max_head_size, 'a')), testing::StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_request("x\r\n\r\n"), testing::StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request("POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\n"), testing::StartsWith("HTTP/1.1 405"));
}

TEST(HttpServer, SendsMoreThanTheSocketBufferHolds) {
  const std::string body(size_t{16} << 20, 'a');
  HttpServer server({loopback_address}, {{"/", [&](const QueryParameters&) { return HttpResponse{.body = body}; }}});
  server.start();
  const httplib::Result result = httplib::Client("127.0.0.1", server.get_address().port).Get("/");
  EXPECT_TRUE(result && result->body == body);
}

TEST_F(HttpServerTest, DoesNotShareItsAddress) {
  start_server("");
  EXPECT_THAT([&] { HttpServer({server->get_address()}, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("already in use")));
}

TEST(HttpOptions, OnlyLoopbackNeedsNoToken) {
  const SocketAddress any_address = *SocketAddress::parse("0.0.0.0:4704");
  const TemporaryDirectory directory;
  const std::string path = directory / "token";
  const auto expect_error = [&](const std::string& token_file, const char* text) {
    EXPECT_THAT([&] { make_http_options(any_address, token_file); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(text)));
  };
  EXPECT_EQ(make_http_options(*SocketAddress::parse("[::1]:4704"), "").token, "");
  expect_error("", "requires a token file");
  expect_error(path + ".absent", "No such file");
  expect_error("/dev/zero", "it is a device");
  std::ofstream(path) << std::string(5000, 'a');
  expect_error(path, "more than 4096 characters");
  std::ofstream(path) << "short\n";
  expect_error(path, "fewer than 16 characters");
  std::ofstream(path) << token << "\r\n";
  EXPECT_EQ(make_http_options(any_address, path).token, token);
}

TEST_F(HttpServerTest, IgnoresRanges) {
  const httplib::Result response = start_server("").Get("/echo?text=abc", {{"Range", "bytes=0-,0-,0-"}});
  EXPECT_EQ(response->status, 200);
  EXPECT_EQ(response->body, "abc");
}

}  // namespace
}  // namespace stackbond
