// Reads JSON from other programs. A request's body is read strictly, because a misspelt field that
// was ignored would be an order that seemed to be obeyed. Whatever is wrong with a body is an
// InputError that names the field.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "config/typed_text.hpp"
#include "core/base/errors.hpp"
#include "record/names.hpp"

namespace tidal::gateway {

inline constexpr std::int64_t largest_ordinal = std::int64_t{1} << 62;  // leaves room to add to it

[[noreturn]] inline void reject(std::string_view field, std::string_view remedy) {
  throw InputError(fmt::format("\"{:.40}\" {}", field, remedy));
}

// These could rewrite the terminal of whoever reads the text. UTF-8 has a second set after 0xC2.
inline bool has_control_characters(std::string_view text) {
  unsigned char before = 0;
  for (const unsigned char byte : text) {
    if ((byte < ' ' && byte != '\n' && byte != '\t') || byte == 0x7F) return true;
    if (std::exchange(before, byte) == 0xC2 && byte < 0xA0) return true;
  }
  return false;
}

// A JSON object whose fields are taken one by one, so that any left over can be rejected as
// unknown.
class Fields {
 public:
  using Json = nlohmann::json;

  explicit Fields(std::string_view body) {
    // At the end of each object the parser searches all of its parent, so thousands take seconds.
    constexpr std::size_t most_objects = 16;
    std::size_t keys = 0;
    std::size_t objects = 0;
    const auto monitoring = [&](int depth, Json::parse_event_t event, Json& value) {
      if (depth > 2) throw InputError("the body is nested too deeply");
      if (event == Json::parse_event_t::object_start && ++objects > most_objects) {
        throw InputError("the body has too many objects");
      }
      if (depth == 1 && event == Json::parse_event_t::key) ++keys;
      if (value.is_number_float()) drop_needless_point(value);
      return true;
    };
    object_ = Json::parse(body, monitoring, /*allow_exceptions=*/false);
    // The parser takes a zero byte for the end of the text.
    if (!object_.is_object() || body.find('\0') != std::string_view::npos) {
      throw InputError("the body must be one JSON object");
    }
    if (keys != object_.size()) throw InputError("the body gives a field twice");
  }

  [[nodiscard]] bool has(std::string_view name, const Json& value) const {
    const auto found = object_.find(name);
    return found != object_.end() && *found == value;
  }

  [[nodiscard]] bool is_list(std::string_view name) const {
    const auto found = object_.find(name);
    return found != object_.end() && found->is_array();
  }

  std::optional<Json> take(std::string_view name) {
    known_.emplace_back(name);
    const auto found = object_.find(name);
    if (found == object_.end()) return std::nullopt;
    std::optional<Json> value{std::in_place, std::move(*found)};
    object_.erase(found);
    return value;
  }

  template <typename Integer>
  std::optional<Integer> integer(std::string_view name, Integer low, Integer high) {
    const std::optional<Json> value = take(name);
    if (!value) return std::nullopt;
    if (!is_integer_within(*value, low, high)) {
      reject(name, fmt::format("must be a whole number from {} to {}", low, high));
    }
    return value->get<Integer>();
  }

  template <typename Number>
  std::optional<Number> ordinal(std::string_view name, std::int64_t low) {
    const auto value = integer(name, low, largest_ordinal);
    return value ? std::optional{Number{} + *value} : std::nullopt;
  }

  std::optional<bool> flag(std::string_view name) {
    const std::optional<Json> value = take(name);
    if (!value) return std::nullopt;
    if (!value->is_boolean()) reject(name, "must be true or false");
    return value->get<bool>();
  }

  void expect_no_more() const {
    if (object_.empty()) return;
    reject(object_.begin().key(), fmt::format("is unknown; use {}", fmt::join(known_, ", ")));
  }

  // No field takes a negative number.
  static bool is_integer_within(const Json& value, std::uint64_t low, std::uint64_t high) {
    return value.is_number_unsigned() && value.get<std::uint64_t>() >= low &&
           value.get<std::uint64_t>() <= high;
  }

 private:
  // JSON has one kind of number, and a program that computes a limit may write it as 300000.0.
  static void drop_needless_point(Json& value) {
    constexpr double first_inexact = 0x1p53;
    const auto number = value.get<double>();
    if (number >= 0 && number < first_inexact && std::trunc(number) == number) {
      value = static_cast<std::uint64_t>(number);
    }
  }

  Json object_;
  std::vector<std::string_view> known_;
};

// None unless the text is such a message. It may be cut short, or be something else altogether.
template <typename Message>
std::optional<Message> parsed(std::string_view text) try {
  return nlohmann::json::parse(text).get<Message>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

// The enumerator with this name. An unknown name, as from a newer gateway, gives `otherwise`.
template <typename Enum>
Enum named(std::string_view name, Enum otherwise) {
  for (int value = 0; value <= static_cast<int>(Enum::last); ++value) {
    if (name_of(static_cast<Enum>(value)) == name) return static_cast<Enum>(value);
  }
  return otherwise;
}

}  // namespace tidal::gateway
