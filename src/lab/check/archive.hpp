// A run's evidence, handed out a few units at a time.
//
// An hour of 400 turbines would take 66 GiB at once. But the rules judge each unit by itself, so a
// long run's records are first dealt out into bundles on disk, and only those being read are held.
#pragma once

#include <deque>
#include <future>

#include "lab/check/evidence.hpp"

namespace tidal::lab {

// Of record files. In memory a bundle takes about ten times as much.
inline constexpr std::uint64_t usual_bundle_bytes = std::uint64_t{32} << 20U;

class Archive {
 public:
  // Of evidence that is in memory already, and outlives this.
  explicit Archive(const Evidence& evidence) : whole_(&evidence) {}

  // Of the record files in a run's folder. If they are more than a few bundles, it needs as much
  // room again in that folder while it lives. Throws InputError.
  Archive(const std::filesystem::path& run, TurbineId turbines,
          std::uint64_t bundle_bytes = usual_bundle_bytes, const Progress& progress = {});
  Archive(const Archive&) = delete;
  Archive& operator=(const Archive&) = delete;
  ~Archive();

  // All but the units' own notes, which may be left out.
  [[nodiscard]] const Evidence& outline() const { return *whole_; }

  // Calls `take(turbine, make(turbine, its evidence))` for each of the first `turbines`. Several
  // threads make, and the caller's takes, in the turbines' order.
  template <typename Make, typename Take>
  void read(TurbineId turbines, const Make& make, const Take& take) const;

 private:
  Archive() = default;

  void deal_out(const std::filesystem::path& run, TurbineId turbines);
  [[nodiscard]] Evidence load_bundle(std::size_t first_turbine) const;

  Progress progress_;
  Evidence loaded_;
  const Evidence* whole_ = &loaded_;
  std::size_t turbines_per_bundle_ = 32;
  std::filesystem::path bundles_;  // empty if all is in memory
};

template <typename Make, typename Take>
void Archive::read(TurbineId turbines, const Make& make, const Take& take) const {
  const auto make_bundle = [&](std::size_t first) {
    const Evidence bundle = bundles_.empty() ? Evidence{} : load_bundle(first);
    const std::vector<UnitEvidence>& units = bundles_.empty() ? whole_->units : bundle.units;
    std::vector<decltype(make(TurbineId{}, units.front()))> made;
    for (auto id = first; id < std::min<std::size_t>(first + turbines_per_bundle_, turbines);
         ++id) {
      made.push_back(make(static_cast<TurbineId>(id), units[id]));
    }
    return made;
  };
  const auto policy = turbines > turbines_per_bundle_ ? std::launch::async : std::launch::deferred;
  std::deque<std::future<decltype(make_bundle(0))>> making;
  std::size_t begun = 0;
  for (TurbineId taken = 0; taken < turbines; making.pop_front()) {
    for (; begun < turbines && making.size() < reading_threads(); begun += turbines_per_bundle_) {
      making.push_back(std::async(policy, make_bundle, begun));
    }
    for (auto& made : making.front().get()) take(taken++, std::move(made));
    progress_.stage("going through the units")(taken, turbines);
  }
}

}  // namespace tidal::lab
