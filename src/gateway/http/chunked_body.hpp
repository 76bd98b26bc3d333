// Decodes a body that is sent in chunks. Beast 1.81 can too, but it bounds neither a chunk's first
// line nor the trailer, and it aborts if the last bytes come apart. Any stranger can send those.
#pragma once

#include <boost/system/error_code.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace tidal::gateway {

class ChunkedBody {
 public:
  ChunkedBody(std::string& body, std::size_t most_bytes) : body_(body), most_bytes_(most_bytes) {}

  // Returns how many of the bytes it has taken, which is all of them unless it has ended.
  std::size_t take(std::string_view bytes);

  [[nodiscard]] bool has_ended() const { return part_ == Part::end || error_; }
  [[nodiscard]] boost::system::error_code error() const { return error_; }

 private:
  enum class Part : std::uint8_t { size_line, data, data_end, trailer, end };

  void take_line(std::string_view line);
  void take_size(std::string_view line);

  std::string& body_;
  std::size_t most_bytes_;
  Part part_ = Part::size_line;
  std::size_t data_left_ = 0;
  std::string line_;
  boost::system::error_code error_;
};

}  // namespace tidal::gateway
