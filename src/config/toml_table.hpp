// A strict reader of one TOML table, over toml++. A misspelt key or a value out of range must never
// be ignored, so each is an InputError that names the file, the line, the key and the valid values.
//
//   TomlTable sea = root.table("sea");
//   double depth = sea.number("depth_m", 1, 90);           // required
//   double swell = sea.number("swell_m", 0, 20, 1.5);      // with a default
//   sea.refuse_other_keys();
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/typed_text.hpp"

namespace tidal {

class TomlTable {
 public:
  using Key = std::string_view;

  // `source` names the text in errors.
  static TomlTable parse(std::string_view text, std::string_view source);

  bool has(Key key);
  [[nodiscard]] bool has_text(Key key) const;
  [[nodiscard]] std::vector<std::string> keys() const;

  // Without a fallback, the key is required. Ranges include both ends.
  std::int64_t integer(Key key, std::int64_t least, std::int64_t most,
                       std::optional<std::int64_t> fallback = {});
  double number(Key key, double least, double most, std::optional<double> fallback = {});
  bool boolean(Key key, std::optional<bool> fallback = {});
  std::string text(Key key, std::optional<std::string_view> fallback = {});

  // The index of the value in `names`.
  std::size_t choice(Key key, const std::vector<std::string_view>& names,
                     std::optional<std::size_t> fallback = {});

  // These five are empty if the key is absent.
  std::vector<double> numbers(Key key, double least, double most);
  std::vector<std::uint16_t> indexes(Key key);  // a list of the numbers of turbines or hosts
  std::vector<std::string> texts(Key key);      // one string, or a list of them
  TomlTable table(Key key);                     // [key]
  std::vector<TomlTable> tables(Key key);       // [[key]]

  // Call last: any key that has not been asked for is an error.
  void refuse_other_keys() const;

  // "file:line" of the key, or of the table itself if it lacks that key.
  [[nodiscard]] std::string place(Key key = "") const;

  // Throws InputError "file:line: `key` complaint". An empty key stands for the table itself.
  [[noreturn]] void refuse(Key key, std::string_view complaint) const;

 private:
  struct TableState;
  explicit TomlTable(std::shared_ptr<TableState> state) : state_(std::move(state)) {}

  std::shared_ptr<TableState> state_;
};

}  // namespace tidal
