// What a client leaves behind when it gives up a call.
#include <gtest/gtest.h>

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>

#include "client/client.hpp"
#include "gateway/test_address.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;

// A reset drops whatever the client's kernel has yet to deliver.
TEST(ACallThatIsGivenUp, EndsItsConnectionWithAReset) {
  asio::io_context io;
  asio::ip::tcp::acceptor silent{io, {asio::ip::make_address(test_address), 0}};
  const Access access{{fmt::format("http://{}:{}", test_address, silent.local_endpoint().port())}};
  ASSERT_TRUE(Client{access}.post("/api/v1/hosts/1/undrain", "{}").may_have_been_read);

  asio::ip::tcp::socket connection = silent.accept();
  std::string request;
  boost::system::error_code end;
  asio::read(connection, asio::dynamic_buffer(request), end);
  EXPECT_EQ(end, asio::error::connection_reset);
}

}  // namespace
}  // namespace tidal::gateway
