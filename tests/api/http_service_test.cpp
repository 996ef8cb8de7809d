#include "api/http_service.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <list>
#include <thread>

#include "tests/support/raw_connection.h"

namespace stackbond::ctl {
namespace {

using boost::asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServiceTest : public testing::Test {
 protected:
  HttpServiceTest() { service_.start(); }

  tcp::socket open_connection(const std::string& request) {
    tcp::socket socket(io_);
    socket.connect({boost::asio::ip::address_v4::loopback(), service_.get_address().port});
    boost::asio::write(socket, boost::asio::buffer(request));
    return socket;
  }

  // Reads until the service ends the connection.
  std::string fetch_response(const std::string& request) {
    tcp::socket socket = open_connection(request);
    std::string response;
    boost::system::error_code error;
    boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    return response;
  }

  boost::asio::io_context io_;
  HttpService service_{{IpAddress::from_ipv4(0x7f00'0001), 0}, {}, [](const ApiRequest& request) {
                         if (request.path == "/label") return ApiResponse{.body = request.parameters.begin()->second};
                         if (request.path == "/exception") throw std::logic_error("handler");
                         if (request.path == "/large-header")
                           return ApiResponse{.headers = {{"etag", std::string(70'000, 'x')}}};
                         return ApiResponse{.body = '<' + request.path + ' ' + request.body + '>'};
                       }};
};

TEST_F(HttpServiceTest, AnswersPipelinedAndChunkedRequestsInTheirOrder) {
  EXPECT_THAT(fetch_response("PUT /a%40b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nxy\r\n1\r\nz\r\n0\r\n\r\n"
                             "HEAD /b HTTP/1.1\r\n\r\nGET /c?d=e HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::AllOf(HasSubstr("</a@b xyz>"), testing::Not(HasSubstr("</b")), EndsWith("</c >")));
}

TEST_F(HttpServiceTest, SplitsAQueryParameterAtItsFirstEqualsSign) {
  EXPECT_THAT(fetch_response("GET /label?label=region=north+%26east HTTP/1.0\r\n\r\n"),
              EndsWith("\nregion=north &east"));
}

TEST_F(HttpServiceTest, NamesTheLimitThatARequestExceeds) {
  const std::string body(HttpService::max_body_size + 1, ' ');
  EXPECT_THAT(fetch_response("PUT / HTTP/1.1\r\nContent-Length: " + std::to_string(body.size()) + "\r\n\r\n" + body),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(fetch_response("GET / HTTP/1.1\r\nCookie: " + std::string(HttpService::max_head_size, 'x') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(fetch_response("\x16\x03\x01 hello\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServiceTest, RefusesALargeTrailerOrChunkHeader) {
  const std::string head = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string text(70'000, 'x');
  EXPECT_THAT(fetch_response(head + "0\r\nX: " + text + "\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(fetch_response(head + "0\r\n" + text + ": x\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(fetch_response(head + "1;" + text + "\r\nx\r\n0\r\n\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServiceTest, AcceptsTheLargestBodyInOneChunk) {
  const std::string body(HttpService::max_body_size, 'x');
  EXPECT_THAT(fetch_response("PUT / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n10000\r\n" +
                             body + "\r\n0\r\n\r\n"),
              EndsWith(body + '>'));
}

TEST_F(HttpServiceTest, AnExceptionEndsOnlyItsRequest) {
  EXPECT_THAT(fetch_response("GET /exception HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 500"));
  EXPECT_EQ(fetch_response("GET /large-header HTTP/1.0\r\n\r\n"), "");
  EXPECT_THAT(fetch_response("GET /a HTTP/1.0\r\n\r\n"), EndsWith("</a >"));
}

TEST(HttpServiceAbandonment, TheHandlerSeesThatTheClientHasClosedItsConnection) {
  std::promise<bool> first_result;
  std::promise<bool> second_result;
  HttpService service({IpAddress::from_ipv4(0x7f00'0001), 0}, {}, [&](const ApiRequest& request) {
    first_result.set_value(request.is_abandoned());
    const TimePoint deadline = read_monotonic_clock() + 30s;
    while (!request.is_abandoned() && read_monotonic_clock() < deadline) std::this_thread::sleep_for(1ms);
    second_result.set_value(request.is_abandoned());
    return ApiResponse();
  });
  service.start();
  std::optional<RawConnection> connection(service.get_address());
  connection->send_text("PUT / HTTP/1.1\r\n\r\n");
  EXPECT_FALSE(first_result.get_future().get());
  connection.reset();
  EXPECT_TRUE(second_result.get_future().get());
}

TEST(HttpServiceAbandonment, TheArrivalTimePrecedesALateRead) {
  HttpService service({IpAddress::from_ipv4(0x7f00'0001), 0}, {}, [](const ApiRequest& request) {
    return ApiResponse{.body = read_monotonic_clock() - request.arrival_time >= 80ms ? "late" : "recent"};
  });
  const RawConnection connection(service.get_address());
  connection.send_text("PUT / HTTP/1.0\r\n\r\n");
  std::this_thread::sleep_for(200ms);
  service.start();
  EXPECT_THAT(connection.read_until_closed(), EndsWith("late"));
}

TEST_F(HttpServiceTest, ANewConnectionReplacesTheLongestSilentOne) {
  std::list<tcp::socket> sockets;
  while (sockets.size() <= HttpService::max_connection_count)
    sockets.push_back(open_connection("PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n"));
  EXPECT_THAT(fetch_response("GET /a HTTP/1.0\r\n\r\n"), EndsWith("</a >"));
  std::array<char, 1> byte{};
  boost::system::error_code error;
  EXPECT_EQ(sockets.front().read_some(boost::asio::buffer(byte), error), 0);
}

}  // namespace
}  // namespace stackbond::ctl
