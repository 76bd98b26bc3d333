#include "apps/cli/selection.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <numeric>
#include <regex>
#include <set>

#include "core/base/errors.hpp"

namespace tidal {
namespace {

// Always decimal, so 010 is ten.
std::optional<std::uint16_t> decimal_in(std::string_view word) {
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  if (error != std::errc{} || end != word.data() + word.size()) return std::nullopt;
  return number;
}

std::string name_or_number(const std::vector<std::string>& names, std::size_t number) {
  return number < names.size() && !names[number].empty() ? names[number] : std::to_string(number);
}

std::optional<std::uint16_t> find_in(const Selectable& all, const std::string& word) {
  if (const auto number = decimal_in(word)) return *number < all.count ? number : std::nullopt;
  for (std::size_t number = 0; number < std::min(all.count, all.names.size()); ++number) {
    if (!word.empty() && boost::iequals(all.names[number], word)) {
      return static_cast<std::uint16_t>(number);
    }
  }
  return std::nullopt;
}

std::uint16_t number_of(const Selectable& all, const std::string& word) {
  if (const auto number = find_in(all, word)) return *number;
  if (word.empty()) {
    throw InputError(fmt::format("a {} is left blank; give a number, a name or a range", all.noun));
  }
  const std::string suggestion = decimal_in(word) ? "" : suggestion_for(word, all.names);
  if (!suggestion.empty()) {
    throw InputError(fmt::format("there is no {} {}{}", all.noun, word, suggestion));
  }
  const std::string named = all.names.empty() || all.names.front().empty()
                                ? ""
                                : fmt::format(", and named like {}", all.names.front());
  throw InputError(fmt::format("there is no {} {}; they are numbered 0 to {}{}", all.noun, word,
                               all.count - 1, named));
}

// The two ends, if `word` is a range. One of them may be wrong.
std::optional<std::pair<std::string, std::string>> ends_of(const Selectable& all,
                                                           const std::string& word) {
  if (find_in(all, word)) return std::nullopt;
  if (const std::size_t dots = word.find(".."); dots != std::string::npos) {
    return std::pair{word.substr(0, dots), word.substr(dots + 2)};
  }
  std::vector<std::pair<std::string, std::string>> readings;
  for (std::size_t dash = word.find('-'); dash != std::string::npos;
       dash = word.find('-', dash + 1)) {
    const std::string first = word.substr(0, dash);
    const std::string last = word.substr(dash + 1);
    // A05-7 is neither a range to A07 nor one to number 7, since it might be meant as either.
    const bool is_range = decimal_in(first)
                              ? decimal_in(last).has_value()
                              : find_in(all, first) && find_in(all, last) && !decimal_in(last);
    if (is_range) readings.emplace_back(first, last);
  }
  return readings.size() == 1 ? std::optional{readings.front()} : std::nullopt;
}

void add_range(const Selectable& all, const std::string& first, const std::string& last,
               std::set<std::uint16_t>& numbers) {
  const std::uint16_t from = number_of(all, first);
  const std::uint16_t to = number_of(all, last);
  if (decimal_in(first).has_value() != decimal_in(last).has_value()) {
    throw InputError(
        fmt::format("{}..{} has a name and a number; give two of a kind", first, last));
  }
  if (to < from) {
    throw InputError(fmt::format("{0}..{1} runs backwards; write {1}..{0}", first, last));
  }
  std::vector<std::uint16_t> range(to - from + 1U);
  std::iota(range.begin(), range.end(), from);
  std::erase_if(range, [&](std::uint16_t it) { return std::ranges::count(all.retired, it) > 0; });
  if (range.empty()) {
    throw InputError(fmt::format("every {} of {}..{} is retired", all.noun, first, last));
  }
  numbers.insert(range.begin(), range.end());
}

// How many letters must be added, dropped, changed, or swapped with a neighbour.
std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::vector<std::size_t>> cost(a.size() + 1, std::vector<std::size_t>(b.size() + 1));
  for (std::size_t i = 0; i <= a.size(); ++i) {
    for (std::size_t j = 0; j <= b.size(); ++j) {
      cost[i][j] = i == 0 || j == 0
                       ? i + j
                       : std::min({cost[i - 1][j] + 1, cost[i][j - 1] + 1,
                                   cost[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
        cost[i][j] = std::min(cost[i][j], cost[i - 2][j - 2] + 1);
      }
    }
  }
  return cost[a.size()][b.size()];
}

// Without what people most often get wrong: case, punctuation, and zeros before a number.
std::string simplified(std::string_view word) {
  static const std::regex unimportant{R"([-_.]|(\D)0+(?=\d))"};
  const std::string lower = boost::to_lower_copy(std::string{word});
  return boost::erase_all_copy(std::regex_replace(lower, unimportant, "$1"), "-");
}

}  // namespace

bool IdSelection::has_names() const {
  return std::ranges::any_of(words, [](const std::string& word) {
    return word.find_first_not_of("0123456789,.- ") != std::string::npos;
  });
}

std::optional<std::uint16_t> IdSelection::lone_number() const {
  return words.size() == 1 ? decimal_in(words.front()) : std::nullopt;
}

std::vector<std::uint16_t> IdSelection::among(const Selectable& all) const {
  std::set<std::uint16_t> numbers;
  for (const std::string& list : words) {
    std::vector<std::string> items;
    boost::split(items, list, [](char letter) { return letter == ','; });
    for (std::string& item : items) {
      boost::trim(item);
      if (const auto ends = ends_of(all, item)) {
        add_range(all, ends->first, ends->second, numbers);
      } else {
        numbers.insert(number_of(all, item));
      }
    }
  }
  return {numbers.begin(), numbers.end()};
}

std::uint16_t only_one(const std::vector<std::uint16_t>& numbers, std::string_view noun) {
  if (numbers.size() == 1) return numbers.front();
  throw InputError(fmt::format("this command takes one {}, and not {}", noun, numbers.size()));
}

std::string selection_text(const std::vector<std::uint16_t>& numbers,
                           const std::vector<std::string>& names) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    const std::string from = name_or_number(names, numbers[first]);
    const std::string to = name_or_number(names, numbers[last]);
    if (first == last) {
      ranges.push_back(from);
    } else if (decimal_in(from).has_value() == decimal_in(to).has_value()) {
      ranges.push_back(fmt::format("{}..{}", from, to));
    } else {
      ranges.push_back(fmt::format("{}..{}", numbers[first], numbers[last]));
    }
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

std::string suggestion_for(std::string_view word, const std::vector<std::string>& known) {
  constexpr std::size_t longest_word = 64;
  constexpr std::size_t most_suggested = 3;
  if (word.size() > longest_word) return "";
  const std::string typed = simplified(word);
  const std::string lower = boost::to_lower_copy(std::string{word});
  std::size_t least = std::max<std::size_t>(1, typed.size() / 3);
  std::vector<std::string> nearest;
  for (const std::string& each : known) {
    if (each.empty()) continue;
    const std::size_t distance =
        simplified(each) == typed ? 0 : edit_distance(lower, boost::to_lower_copy(each));
    if (distance < least) nearest.clear();
    if (distance <= least && nearest.size() < most_suggested) nearest.push_back(each);
    least = std::min(least, distance);
  }
  return nearest.empty() ? "" : fmt::format("; did you mean {}?", fmt::join(nearest, " or "));
}

}  // namespace tidal
