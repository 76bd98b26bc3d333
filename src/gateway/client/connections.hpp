// A client's open connections to one gateway: as many as it has calls in flight.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <vector>

#include "gateway/client/client.hpp"

namespace tidal::gateway {

class Connections {
 public:
  // Throws InputError unless `url` is like http[s]://HOST:PORT and the host is known.
  Connections(boost::asio::any_io_executor executor, std::string url, const Access& access);
  Connections(Connections&&) noexcept;
  ~Connections();

  // One attempt.
  boost::asio::awaitable<Reply> exchange(std::string method, std::string path, std::string body,
                                         Duration patience);

 private:
  struct Line;

  std::unique_ptr<Line> take_line();
  boost::asio::awaitable<void> connect(Line& line);

  boost::asio::any_io_executor executor_;
  std::string url_;
  std::string host_;
  std::string authorization_;
  boost::asio::ip::tcp::resolver::results_type addresses_;
  std::optional<boost::asio::ssl::context> tls_;
  std::vector<std::unique_ptr<Line>> idle_;
};

}  // namespace tidal::gateway
