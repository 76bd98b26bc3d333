#include "gateway/http/chunked_body.hpp"

#include <boost/beast/http/error.hpp>
#include <charconv>
#include <utility>

namespace tidal::gateway {
namespace {

using Error = boost::beast::http::error;

constexpr std::size_t longest_line = 8 * 1024;
constexpr std::string_view line_end = "\r\n";

}  // namespace

std::size_t ChunkedBody::take(std::string_view bytes) {
  std::size_t taken = 0;
  while (taken < bytes.size() && !has_ended()) {
    if (part_ == Part::data) {
      const std::string_view data = bytes.substr(taken, data_left_);
      body_ += data;
      taken += data.size();
      data_left_ -= data.size();
      if (data_left_ == 0) part_ = Part::data_end;
      continue;
    }
    line_ += bytes[taken++];
    if (line_.ends_with(line_end)) {
      line_.resize(line_.size() - line_end.size());
      take_line(std::exchange(line_, {}));
    } else if (line_.ends_with('\n') || line_.size() > longest_line) {
      error_ = Error::bad_chunk;
    }
  }
  return taken;
}

// No route reads a trailer's fields, so they are dropped.
void ChunkedBody::take_line(std::string_view line) {
  if (part_ == Part::size_line) {
    take_size(line);
  } else if (line.empty()) {
    part_ = part_ == Part::trailer ? Part::end : Part::size_line;
  } else if (part_ == Part::data_end) {
    error_ = Error::bad_chunk;
  }
}

void ChunkedBody::take_size(std::string_view line) {
  const std::string_view digits = line.substr(0, line.find(';'));
  const char* end = digits.data() + digits.size();
  const auto [rest, failure] = std::from_chars(digits.data(), end, data_left_, 16);
  if (failure != std::errc{} || rest != end) {
    error_ = Error::bad_chunk;
  } else if (data_left_ > most_bytes_ - body_.size()) {
    error_ = Error::body_limit;
  }
  part_ = data_left_ == 0 ? Part::trailer : Part::data;
}

}  // namespace tidal::gateway
