// JSON for every turbine is written many times a second, so it is formatted directly, without a
// tree. Appending is inline, which makes it several times faster than appending to a std::string.
// It escapes nothing, so it takes only numbers, fixed names and finished JSON.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>
#include <string_view>
#include <vector>

namespace tidal::gateway {

class JsonText {
 public:
  [[gnu::always_inline]] void append(const auto&... parts) {
    char* at = room_for((std::string_view{parts}.size() + ...));
    ((at = std::ranges::copy(std::string_view{parts}, at).out), ...);
    end_at(at);
  }
  [[gnu::always_inline]] void operator+=(std::string_view part) { append(part); }
  void operator+=(char letter) {
    *room_for(1) = letter;
    ++size_;
  }

  // A text is put in quotes.
  template <typename Value>
  void append_value(const Value& value) {
    if constexpr (std::is_same_v<Value, bool>) {
      value ? append("true") : append("false");
    } else if constexpr (std::is_integral_v<Value>) {
      char* at = room_for(longest_number);
      end_at(std::to_chars(at, at + longest_number, value).ptr);
    } else {
      append("\"", value, "\"");
    }
  }
  template <typename Value>
  void append_value(const std::optional<Value>& value) {
    value ? append_value(*value) : append("null");
  }

  // Ends a list or an object, each of whose members was followed by a comma.
  void close_with(char bracket) {
    if (view().ends_with(',')) --size_;
    *this += bracket;
  }

  void clear() { size_ = 0; }
  [[nodiscard]] std::string_view view() const { return {room_.data(), size_}; }

 private:
  static constexpr std::size_t longest_number = 20;

  char* room_for(std::size_t more) {
    if (room_.size() - size_ < more) [[unlikely]]
      room_.resize(2 * (size_ + more));
    return room_.data() + size_;
  }
  void end_at(const char* end) { size_ = static_cast<std::size_t>(end - room_.data()); }

  std::vector<char> room_;
  std::size_t size_ = 0;
};

}  // namespace tidal::gateway
