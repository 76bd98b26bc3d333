#include "config/toml_table.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>

#include "core/base/errors.hpp"

namespace tidal {

struct TomlTable::TableState {
  std::shared_ptr<const toml::table> table;  // keeps the whole document alive; null if absent
  std::string source;
  std::string prefix;  // "" at the top, "sea." within [sea]
  std::set<std::string, std::less<>> asked;

  const toml::node* ask(Key key) {
    asked.emplace(key);
    return find(key);
  }

  [[nodiscard]] const toml::node* find(Key key) const { return table ? table->get(key) : nullptr; }

  [[nodiscard]] TomlTable child(Key key, const toml::table* inner) const {
    return TomlTable{std::make_shared<TableState>(
        TableState{{table, inner}, source, fmt::format("{}{}.", prefix, key)})};
  }

  [[nodiscard]] std::string place(Key key) const {
    const toml::node* nearest = find(key) != nullptr ? find(key) : table.get();
    return nearest != nullptr ? fmt::format("{}:{}", source, nearest->source().begin.line) : source;
  }

  [[noreturn]] void refuse(Key key, std::string_view complaint) const {
    const std::string name =
        key.empty() ? prefix.substr(0, prefix.size() - 1) : prefix + std::string{key};
    throw InputError{fmt::format("{}: `{}` {}", place(key), name, complaint)};
  }

  // `convert` returns nothing for a node of the wrong kind. `wanted` describes the right kind.
  template <typename T>
  T value(Key key, const std::optional<T>& fallback, std::string_view wanted, auto convert) {
    const toml::node* node = ask(key);
    if (node == nullptr) {
      if (!fallback) refuse(key, fmt::format("is missing: give {}", wanted));
      return *fallback;
    }
    const std::optional<T> found = convert(*node);
    const bool is_quoted = node->is_string() && (std::is_signed_v<T> || std::is_same_v<T, bool>);
    if (!found)
      refuse(key, fmt::format("must be {}{}", wanted, is_quoted ? ", without quotes" : ""));
    return *found;
  }
};

namespace {

template <typename T>
std::optional<T> within(std::optional<T> value, T least, T most) {
  return value && *value >= least && *value <= most ? value : std::nullopt;  // also rejects NaN
}

// 400.0 is one too.
std::optional<std::int64_t> whole_number_in(const toml::node& node) {
  constexpr double largest_exact = 0x1p53;
  if (node.is_integer() || within(node.value_exact<double>(), -largest_exact, largest_exact)) {
    return node.value<std::int64_t>();
  }
  return std::nullopt;
}

}  // namespace

TomlTable TomlTable::parse(std::string_view text, std::string_view source) {
  try {
    auto document = std::make_shared<const toml::table>(toml::parse(text));
    return TomlTable{
        std::make_shared<TableState>(TableState{std::move(document), std::string{source}})};
  } catch (const toml::parse_error& error) {
    throw InputError{fmt::format("{}:{}: not valid TOML: {}", source, error.source().begin.line,
                                 error.description())};
  }
}

bool TomlTable::has(Key key) { return state_->ask(key) != nullptr; }

bool TomlTable::has_text(Key key) const {
  const toml::node* node = state_->find(key);
  return node != nullptr && node->is_string();
}

std::vector<std::string> TomlTable::keys() const {
  std::vector<std::string> keys;
  if (!state_->table) return keys;
  for (const auto& entry : *state_->table) keys.emplace_back(entry.first.str());
  return keys;
}

std::int64_t TomlTable::integer(Key key, std::int64_t least, std::int64_t most,
                                std::optional<std::int64_t> fallback) {
  return state_->value(
      key, fallback, fmt::format("a whole number from {} to {}", least, most),
      [&](const toml::node& node) { return within(whole_number_in(node), least, most); });
}

double TomlTable::number(Key key, double least, double most, std::optional<double> fallback) {
  return state_->value(
      key, fallback, fmt::format("a number from {} to {}", least, most),
      [&](const toml::node& node) { return within(node.value<double>(), least, most); });
}

bool TomlTable::boolean(Key key, std::optional<bool> fallback) {
  return state_->value(key, fallback, "true or false",
                       [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::string TomlTable::text(Key key, std::optional<std::string_view> fallback) {
  return std::string{state_->value(key, fallback, "a string in quotes", [](const toml::node& node) {
    return node.value_exact<std::string_view>();
  })};
}

std::size_t TomlTable::choice(Key key, const std::vector<std::string_view>& names,
                              std::optional<std::size_t> fallback) {
  return state_->value(key, fallback, fmt::format("one of \"{}\"", fmt::join(names, "\", \"")),
                       [&](const toml::node& node) -> std::optional<std::size_t> {
                         const auto found =
                             std::ranges::find(names, folded_word(node.value_or("")));
                         if (found == names.end()) return std::nullopt;
                         return found - names.begin();
                       });
}

std::vector<double> TomlTable::numbers(Key key, double least, double most) {
  using Numbers = std::vector<double>;
  return state_->value(key, std::optional{Numbers{}},
                       fmt::format("a list of numbers from {} to {}", least, most),
                       [&](const toml::node& node) -> std::optional<Numbers> {
                         if (!node.is_array()) return std::nullopt;
                         Numbers items;
                         for (const toml::node& item : *node.as_array()) {
                           const auto number = within(item.value<double>(), least, most);
                           if (!number) return std::nullopt;
                           items.push_back(*number);
                         }
                         return items;
                       });
}

std::vector<std::uint16_t> TomlTable::indexes(Key key) {
  using Indexes = std::vector<std::uint16_t>;
  return state_->value(key, std::optional{Indexes{}}, "a list of numbers, like [7, 12]",
                       [](const toml::node& node) -> std::optional<Indexes> {
                         if (!node.is_array()) return std::nullopt;
                         Indexes items;
                         for (const toml::node& item : *node.as_array()) {
                           const auto index =
                               within<std::int64_t>(whole_number_in(item), 0, UINT16_MAX);
                           if (!index) return std::nullopt;
                           items.push_back(static_cast<std::uint16_t>(*index));
                         }
                         return items;
                       });
}

std::vector<std::string> TomlTable::texts(Key key) {
  const toml::node* node = state_->ask(key);
  if (node == nullptr) return {};
  if (node->is_string()) return {text(key)};
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    refuse(key, "must be a string in quotes, or a list of one or more");
  }
  std::vector<std::string> items;
  for (const toml::node& item : *node->as_array()) items.push_back(item.as_string()->get());
  return items;
}

TomlTable TomlTable::table(Key key) {
  const toml::node* node = state_->ask(key);
  if (node == nullptr) return state_->child(key, nullptr);
  if (!node->is_table()) refuse(key, fmt::format("must be a section: write [{}]", key));
  return state_->child(key, node->as_table());
}

std::vector<TomlTable> TomlTable::tables(Key key) {
  const toml::node* node = state_->ask(key);
  if (node == nullptr) return {};
  if (!node->is_array_of_tables()) {
    refuse(key, fmt::format("must be a list of sections: write [[{}]] above each", key));
  }
  std::vector<TomlTable> items;
  for (const toml::node& item : *node->as_array()) {
    items.push_back(state_->child(key, item.as_table()));
  }
  return items;
}

void TomlTable::refuse_other_keys() const {
  if (!state_->table) return;
  for (const auto& entry : *state_->table) {
    const Key key = entry.first.str();
    if (state_->asked.contains(key)) continue;
    refuse(key, fmt::format("is unknown: the keys here are {}", fmt::join(state_->asked, ", ")));
  }
}

std::string TomlTable::place(Key key) const { return state_->place(key); }

void TomlTable::refuse(Key key, std::string_view complaint) const {
  state_->refuse(key, complaint);
}

}  // namespace tidal
