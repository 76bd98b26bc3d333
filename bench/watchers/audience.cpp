#include "audience.hpp"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "os/true_clock.hpp"

namespace tidal::bench {

namespace asio = boost::asio;

// Connecting must not hold up the drill, or its figures would be of another stretch of time.
Audience::Audience(const gateway::Access& access, std::size_t readers)
    : watching_(std::async(std::launch::async, [this, access, readers] {
        connect(access, readers);
        io_.run();
      })) {}

void Audience::connect(const gateway::Access& access, std::size_t readers) {
  const std::string& url = access.gateways.front();
  const std::string host = url.substr(url.find("//") + 2);
  const std::size_t colon = host.find(':');
  const auto places =
      asio::ip::tcp::resolver{io_}.resolve(host.substr(0, colon), host.substr(colon + 1));
  const std::string request =
      fmt::format("GET /api/v1/stream HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\r\n",
                  host, access.token);
  showing_.readers.resize(readers);
  for (std::size_t index = 0; index < readers; ++index) {
    Reader& reader = readers_.emplace_back(Reader{asio::ip::tcp::socket{io_}});
    asio::connect(reader.socket, places);
    asio::write(reader.socket, asio::buffer(request));
    read_frame(index);
  }
}

Showing Audience::leave() {
  io_.stop();
  watching_.get();
  showing_.ended = os::true_now();
  return std::move(showing_);
}

void Audience::read_frame(std::size_t index) {
  Reader& reader = readers_[index];
  const auto take = [this, index, &reader](boost::system::error_code error, std::size_t size) {
    if (error) return;  // its last frame then grows old, which the figures show
    constexpr std::string_view opening = R"({"utc_ms":)";
    if (const std::size_t start = reader.unread.find(opening); start < size) {
      const std::int64_t frame = std::stoll(reader.unread.substr(start + opening.size(), 20));
      showing_.readers[index].push_back({frame, os::true_now()});
      showing_.frames.try_emplace(frame, reader.unread, start, size - start);
    }
    reader.unread.erase(0, size);
    read_frame(index);
  };
  asio::async_read_until(reader.socket, asio::dynamic_buffer(reader.unread), "\n\n", take);
}

}  // namespace tidal::bench
