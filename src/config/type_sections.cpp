#include "config/type_sections.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "config/signal_sections.hpp"
#include "core/base/limits.hpp"
#include "core/schedule/rating_keys.hpp"

namespace tidal {
namespace {

constexpr std::size_t most_types = 200;
constexpr std::size_t most_curve_points = 200;

std::optional<TurbineId> turbine_in(std::string text) {
  boost::trim(text);
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size() || number >= limits::turbines)
    return std::nullopt;
  return static_cast<TurbineId>(number);
}

void assign(TomlTable& section, TurbineId turbine, TurbineTypes& types) {
  if (turbine >= limits::turbines) {
    section.refuse("turbines", fmt::format("has {}, but an array has at most {} turbines", turbine,
                                           limits::turbines));
  }
  if (types.index_of(turbine) != 0) {
    section.refuse("turbines", fmt::format("has {}, which is already of the type {}: name it once",
                                           turbine, types.of(turbine).name));
  }
  if (turbine >= types.indexes.size()) types.indexes.resize(turbine + 1U);
  types.indexes[turbine] = static_cast<std::uint16_t>(types.all.size() - 1);
}

// Gives the last of the types to the section's turbines. They need not exist yet, so that a site
// can declare the type of those that it is about to add.
void read_turbines(TomlTable& section, TurbineTypes& types) {
  constexpr const char* form = "must be numbers of turbines, like [12, 13] or \"12..15, 20\"";
  if (!section.has("turbines")) section.refuse("turbines", fmt::format("is missing: it {}", form));
  if (!section.has_text("turbines")) {
    for (const TurbineId turbine : section.indexes("turbines")) assign(section, turbine, types);
    return;
  }
  std::vector<std::string> rows;
  boost::split(rows, section.text("turbines"), [](char letter) { return letter == ','; });
  for (const std::string& row : rows) {
    if (boost::trim_copy(row).empty()) continue;
    const std::size_t dots = row.find("..");
    const auto first = turbine_in(row.substr(0, dots));
    const auto last = dots == std::string::npos ? first : turbine_in(row.substr(dots + 2));
    if (!first || !last || *last < *first) section.refuse("turbines", form);
    for (TurbineId turbine = *first; turbine <= *last; ++turbine) assign(section, turbine, types);
  }
}

std::vector<PowerPoint> read_power_curve(TomlTable section, const Ratings& ratings) {
  const std::vector<double> flows = section.numbers("flow_m_s", 0, 100);
  const std::vector<double> powers = section.numbers("power_w", 0, ratings.power_w);
  section.refuse_other_keys();
  if (flows.size() < 2 || flows.size() > most_curve_points ||
      std::ranges::adjacent_find(flows, std::greater_equal{}) != flows.end()) {
    section.refuse("flow_m_s",
                   fmt::format("must list 2 to {} flows, each above the last", most_curve_points));
  }
  if (powers.size() != flows.size()) {
    section.refuse("power_w", fmt::format("has {} values for {} flows: give one for each",
                                          powers.size(), flows.size()));
  }
  if (std::ranges::max(powers) < 0.9 * ratings.power_w) {
    section.refuse("power_w", fmt::format("never comes near the rated {} W: give it in watts",
                                          ratings.power_w));
  }
  std::vector<PowerPoint> curve;
  curve.reserve(flows.size());
  for (std::size_t index = 0; index < flows.size(); ++index)
    curve.push_back({flows[index], powers[index]});
  return curve;
}

// A rating that is left out is the reference model's, so a wind turbine may be left under water.
void require_possible(const TomlTable& section, const Ratings& ratings) {
  if (const auto fault = fault_in(ratings)) section.refuse(fault->key, fault->complaint);
  const TurbineType rotor{ratings};
  const char* trouble = nullptr;
  if (rotor.potential_power_w(ratings.cut_in_m_s) >= ratings.power_w) trouble = "before cut-in";
  if (rotor.potential_power_w(ratings.cut_out_m_s) < ratings.power_w) trouble = "only past cut-out";
  if (trouble == nullptr) return;
  section.refuse("power_w", fmt::format("would be reached {}: check it, radius_m, density_kg_m3, "
                                        "cut_in_m_s and cut_out_m_s against the data sheet",
                                        trouble));
}

TurbineType read_type(TomlTable& section, const TurbineTypes& earlier) {
  TurbineType type;
  if (section.has("like")) {
    const TurbineType* model = earlier.named(read_signal_name(section, "like"));
    if (model == nullptr) section.refuse("like", "must name a [[type]] above it, or \"default\"");
    type = *model;
  } else if (!section.has("ratings")) {
    section.refuse("ratings", "is missing: add [type.ratings], or name another type with `like`");
  }
  type.name = read_signal_name(section, "name");
  if (earlier.named(type.name) != nullptr) {
    section.refuse("name",
                   fmt::format("is {}, as is another type's: give each its own", type.name));
  }
  const Ratings inherited = type.ratings;
  type.ratings = read_ratings(section.table("ratings"), inherited);
  if (type.ratings != earlier.own().ratings)
    require_possible(section.table("ratings"), type.ratings);
  if (type.ratings != inherited) type.power_curve.clear();
  if (section.has("power_curve"))
    type.power_curve = read_power_curve(section.table("power_curve"), type.ratings);
  type.signals = read_catalog(section, type.signals);
  type.law = boost::trim_copy(section.text("law", type.law));
  if (type.law.find_first_of("\"\\\r\n") != std::string::npos)
    section.refuse("law", "must be the name of a law, as in `tidal law list`");
  return type;
}

std::string parts_toml(const TurbineType& type, std::string_view within) {
  std::string text = fmt::format("\n[{}ratings]\n", within);
  for_each_rating(type.ratings, [&](auto key, auto value, auto... /*range*/) {
    text += fmt::format("{} = {}\n", key, value);
  });
  std::vector<double> flows;
  std::vector<double> powers;
  for (const auto& [flow_m_s, power_w] : type.power_curve) {
    flows.push_back(flow_m_s);
    powers.push_back(power_w);
  }
  if (!flows.empty())
    text += fmt::format("\n[{}power_curve]\nflow_m_s = {}\npower_w = {}\n", within, flows, powers);
  return text + to_toml(type.signals, within);
}

}  // namespace

Ratings read_ratings(TomlTable section, Ratings ratings) {
  for_each_rating(ratings, [&]<typename T>(std::string_view key, T& value, T least, T most) {
    if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(section.integer(key, least, most, value));
    } else {
      value = section.number(key, least, most, value);
    }
  });
  section.refuse_other_keys();
  return ratings;
}

TurbineTypes read_types(TomlTable& root, std::span<const TurbineId> in_service) {
  TurbineTypes types = one_type(read_ratings(root.table("ratings")), read_catalog(root));
  if (const auto fault = fault_in(types.own().ratings))
    root.table("ratings").refuse(fault->key, fault->complaint);
  if (root.has("power_curve"))
    types.own().power_curve = read_power_curve(root.table("power_curve"), types.own().ratings);
  std::vector<TomlTable> sections = root.tables("type");
  for (TomlTable& section : sections) {
    if (types.all.size() > most_types)
      section.refuse("", fmt::format("is one too many: the most is {}", most_types));
    types.all.push_back(read_type(section, types));
    read_turbines(section, types);
    section.refuse_other_keys();
  }
  if (sections.empty() || root.has("ratings")) return types;
  for (const TurbineId turbine : in_service) {
    if (types.index_of(turbine) != 0) continue;
    sections.back().refuse(
        "turbines", fmt::format("leaves turbine {} without a type: name it in a [[type]], or add "
                                "[ratings] for the turbines that none names",
                                turbine));
  }
  return types;
}

void require_first_laws(TomlTable root, const std::function<bool(std::string_view)>& is_there) {
  for (TomlTable& section : root.tables("type")) {
    const std::string law = boost::trim_copy(section.text("law", ""));
    if (law.empty() || is_there(law)) continue;
    section.refuse("law", fmt::format("is {}, which is neither in this build nor installed: see "
                                      "`tidal law list`, or `tidal law install` it first",
                                      law));
  }
}

std::string to_toml(const TurbineTypes& types) {
  std::string text = parts_toml(types.own(), "");
  for (std::size_t index = 1; index < types.all.size(); ++index) {
    const TurbineType& type = types.all[index];
    std::vector<std::string> rows;
    for (const auto& [first, last] : rows_of_type(types, index, types.indexes.size())) {
      rows.push_back(first == last ? fmt::to_string(first) : fmt::format("{}..{}", first, last));
    }
    text += fmt::format("\n[[type]]\nname = \"{}\"\nturbines = \"{}\"\n", type.name,
                        fmt::join(rows, ", "));
    if (!type.law.empty()) text += fmt::format("law = \"{}\"\n", type.law);
    text += parts_toml(type, "type.");
  }
  return text;
}

std::vector<std::pair<TurbineId, TurbineId>> rows_of_type(const TurbineTypes& types,
                                                          std::size_t index, std::size_t count) {
  std::vector<std::pair<TurbineId, TurbineId>> rows;
  for (std::size_t number = 0; number < count; ++number) {
    const auto turbine = static_cast<TurbineId>(number);
    if (types.index_of(turbine) != index) continue;
    if (rows.empty() || rows.back().second + 1 != turbine) rows.emplace_back(turbine, turbine);
    rows.back().second = turbine;
  }
  return rows;
}

}  // namespace tidal
