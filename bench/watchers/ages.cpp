#include "ages.hpp"

#include <algorithm>
#include <numeric>

#include "record/record_reader.hpp"

namespace tidal::bench {
namespace {

using Json = nlohmann::json;
using Samples = std::map<TrueTime, Sensors>;

constexpr Duration oldest = 2s;

class Histogram {
 public:
  void add(Duration age) { ++counts_.at(std::min(age, oldest) / 1ms); }

  // Rounded up.
  [[nodiscard]] std::size_t quantile_ms(double share) const {
    double left = share * std::accumulate(counts_.begin(), counts_.end(), 0.0);
    std::size_t ms = 0;
    while (left > 0) left -= counts_.at(ms++);
    return ms;
  }

 private:
  std::array<double, oldest / 1ms + 1> counts_{};
};

// Of several samples with these values, the earliest.
TrueTime when_measured(const Samples& samples, const Json& columns, std::size_t turbine,
                       TrueTime arrived) {
  const auto shown = [&](const char* name) { return columns.at(name).at(turbine); };
  const std::array values{shown("flow_mm_s"), shown("speed_urad_s"), shown("pitch_mdeg"),
                          shown("power_w")};
  const auto end = samples.upper_bound(arrived);
  const auto found = std::find_if(samples.lower_bound(arrived - oldest), end, [&](const auto& it) {
    const Sensors& was = it.second;
    return values[0] == was.flow_mm_s && values[1] == was.rotor_speed_urad_s &&
           values[2] == was.pitch_mdeg && values[3] == was.power_w;
  });
  return found == end ? arrived - oldest : found->first;
}

}  // namespace

Json ages_in(const Showing& showing, const std::filesystem::path& run) {
  std::map<TurbineId, Samples> samples;
  read_records(run, [&](const Entry& entry) {
    if (const auto* sampled = std::get_if<Sampled>(&entry.record)) {
      samples[entry.node.unit][entry.at] = sampled->sensors;
    }
  });

  std::map<std::int64_t, std::vector<TrueTime>> measured;  // by frame, then turbine
  Histogram on_arrival;
  Histogram when_replaced;
  std::size_t fewest_frames = showing.frames.size();
  for (const std::vector<Arrival>& arrivals : showing.readers) {
    fewest_frames = std::min(fewest_frames, arrivals.size());
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      const auto [frame, arrived] = arrivals[index];
      std::vector<TrueTime>& times = measured[frame];
      if (times.empty()) {
        const Json columns = Json::parse(showing.frames.at(frame)).at("turbines");
        for (const auto& [turbine, its] : samples) {
          times.push_back(when_measured(its, columns, turbine, arrived));
        }
      }
      const TrueTime replaced =
          index + 1 < arrivals.size() ? arrivals[index + 1].at : showing.ended;
      for (const TrueTime time : times) {
        on_arrival.add(arrived - time);
        when_replaced.add(replaced - time);
      }
    }
  }
  if (fewest_frames == 0) throw std::runtime_error("a watcher was sent no frame");
  return {{"frames", showing.frames.size()},
          {"fewest_frames", fewest_frames},
          {"frame_bytes", showing.frames.rbegin()->second.size()},
          {"arrival_age_ms_p99", on_arrival.quantile_ms(0.99)},
          {"shown_age_ms_p99", when_replaced.quantile_ms(0.99)},
          {"shown_age_ms_max", when_replaced.quantile_ms(1)}};
}

}  // namespace tidal::bench
