// What kind of machine each turbine is.
//
// A type belongs to a unit, and is no part of the schedule: units of different types share hosts,
// links and time. Only the parts of one unit must agree on it, since a step reads the ratings and
// knows a signal by its position. So each sample and each report carries the tag of
// its sender's type, and a receiver with another tag drops it as if it had been lost. A replica
// therefore steps only entries of its own type, and a disagreement can stop no other turbine.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/schedule/ratings.hpp"
#include "core/schedule/signal_catalog.hpp"

namespace tidal {

// A hash of the ratings and the signals. It is zero for the reference model with no further
// signals.
enum class TypeTag : std::uint32_t {};

struct PowerPoint {
  double flow_m_s = 0;
  double power_w = 0;

  friend bool operator==(const PowerPoint&, const PowerPoint&) = default;
};

struct TurbineType {
  Ratings ratings{};
  SignalCatalog signals{};
  // No step reads the rest, so it is not in the tag.
  std::string name = "default";
  std::vector<PowerPoint> power_curve{};  // by rising flow; if empty, it follows from the ratings
  std::string law{};                      // that a new unit begins with; by default the first

  [[nodiscard]] TypeTag tag() const;
  // What a sound turbine gives in this flow.
  [[nodiscard]] double potential_power_w(double flow_m_s) const;

  friend bool operator==(const TurbineType&, const TurbineType&) = default;
};

// What is wrong with ratings that contradict each other, and which key to look at first.
struct RatingsFault {
  std::string_view key;
  std::string complaint;
};
std::optional<RatingsFault> fault_in(const Ratings& ratings);

struct TurbineTypes {
  // The first is the site's own. A turbine is of that, unless `indexes` gives it another.
  std::vector<TurbineType> all{TurbineType{}};
  std::vector<std::uint16_t> indexes{};  // into `all`, by turbine

  [[nodiscard]] TurbineType& own() { return all.front(); }
  [[nodiscard]] const TurbineType& own() const { return all.front(); }
  [[nodiscard]] std::size_t index_of(TurbineId turbine) const {
    return turbine < indexes.size() ? indexes[turbine] : 0;
  }
  [[nodiscard]] const TurbineType& of(TurbineId turbine) const { return all[index_of(turbine)]; }
  [[nodiscard]] const TurbineType* named(std::string_view name) const;  // null if none is
  // The types that these turbines have, each once, in the order of `all`.
  [[nodiscard]] std::vector<const TurbineType*> among(std::span<const TurbineId> turbines) const;

  // The ratings of one of these turbines, with a range of limits that covers those of all of them.
  [[nodiscard]] Ratings widest(std::span<const TurbineId> turbines) const;
  // The same, with only the limits that each of them takes. That may leave no speed.
  [[nodiscard]] Ratings narrowest(std::span<const TurbineId> turbines) const;

  friend bool operator==(const TurbineTypes&, const TurbineTypes&) = default;
};

// Those of the turbines whose tags differ. They stop when the one is replaced by the other.
std::vector<TurbineId> retyped(const TurbineTypes& before, const TurbineTypes& after,
                               std::vector<TurbineId> turbines);

inline TurbineTypes one_type(const Ratings& ratings, const SignalCatalog& signals = {}) {
  return {{TurbineType{ratings, signals}}};
}

}  // namespace tidal
