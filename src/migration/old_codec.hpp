// Decodes what formats 2 to 13 stored. This is a frozen copy of the rules that core/base/codec.hpp
// had then, so the live codec is free to change. A struct is its fields in order, without padding:
//
//   integer, bool   little-endian, at its own width
//   Choice          one byte
//   array           its elements
//   vector          a count byte, then the elements
//   optional        a bool, then the value if there is one
//   variant         an index byte, then that alternative
//   Added<F, T>     nothing before format F. From format 10 on, a bool comes first if T may be
//                   longer than a byte while it is unused, and an unused T is then left out
//   TuningV11       from format 10 on, likewise
//   Sparse<T>       a bool, then the T if it is used
//   NewIn13<T>      the T, or nothing in format 12
//   BlobV13         a count of 16 bits, then the bytes
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <variant>
#include <vector>

#include "core/base/fields.hpp"

namespace tidal::migration {

// The last format that only this folder can read.
inline constexpr int last_old_format = 13;

// Formats 3 to 7 were never released.
constexpr bool is_old_format(int format) {
  return format == 2 || (format >= 8 && format <= last_old_format);
}

// One of `Count` values of an enumeration.
template <std::size_t Count>
struct Choice {
  std::uint8_t index = 0;
};

template <int Format, typename T>
struct Added {
  T value{};
};

struct TuningV11 {
  std::array<std::uint16_t, 8> values{};
};

template <typename T>
struct Sparse {
  T value{};
};

template <typename T>
struct NewIn13 {
  T value{};
};

struct BlobV13 {
  std::vector<std::byte> bytes;
};

class OldDecoder {
 public:
  OldDecoder(std::span<const std::byte> bytes, int format) : rest_(bytes), format_(format) {}

  // After bad input the value is meaningless, and `has_failed` stays true.
  template <typename T>
  T take() {
    T value{};
    read(value);
    return value;
  }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool is_at_end() const { return rest_.empty(); }

 private:
  static constexpr int first_sparse_format = 10;

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_integral_v<T>) {
      has_failed_ = has_failed_ || rest_.size() < sizeof value;
      if (has_failed_) return;
      std::memcpy(&value, rest_.data(), sizeof value);
      rest_ = rest_.subspan(sizeof value);
    } else {
      for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  void read(bool& value) { value = take_index(2) == 1; }

  template <std::size_t Count>
  void read(Choice<Count>& choice) {
    choice.index = take_index(Count);
  }

  template <typename T, std::size_t Size>
  void read(std::array<T, Size>& items) {
    for (T& item : items) read(item);
  }

  template <typename T>
  void read(std::vector<T>& items) {
    items.resize(take<std::uint8_t>());
    for (T& item : items) read(item);
  }

  template <typename T>
  void read(std::optional<T>& value) {
    if (take<bool>()) value = take<T>();
  }

  template <typename... Each>
  void read(std::variant<Each...>& value) {
    std::size_t left = take_index(sizeof...(Each));
    ((left-- == 0 ? read(value.template emplace<Each>()) : void()), ...);
  }

  template <int Format, typename T>
  void read(Added<Format, T>& field) {
    constexpr bool starts_with_count = requires(T value) { value.has_value(); }
    || requires(T value) { value.clear(); };
    constexpr bool is_sparse = Format >= first_sparse_format && !starts_with_count && sizeof(T) > 1;
    if (format_ >= Format && (!is_sparse || take<bool>())) read(field.value);
  }

  void read(TuningV11& tuning) {
    if (format_ < first_sparse_format || take<bool>()) read(tuning.values);
  }

  template <typename T>
  void read(Sparse<T>& field) {
    if (take<bool>()) read(field.value);
  }

  template <typename T>
  void read(NewIn13<T>& field) {
    if (format_ >= 13) read(field.value);
  }

  void read(BlobV13& blob) {
    blob.bytes.resize(take<std::uint16_t>());
    for (std::byte& each : blob.bytes) each = std::byte{take<std::uint8_t>()};
  }

  std::uint8_t take_index(std::size_t count) {
    const auto index = take<std::uint8_t>();
    has_failed_ = has_failed_ || index >= count;
    return has_failed_ ? 0 : index;
  }

  std::span<const std::byte> rest_;
  int format_;
  bool has_failed_ = false;
};

}  // namespace tidal::migration
