// A turbine's recorder in virtual time, fed with cycles whose values follow from their numbers.
#pragma once

#include "core/base/random.hpp"
#include "recording/turbine_recorder.hpp"

namespace tidal::recording {

inline constexpr Duration test_cycle = 10ms;

// Pure noise, which is the hardest to pack.
inline std::int32_t noise(TurbineId turbine, Cycle cycle, unsigned signal) {
  return static_cast<std::int32_t>(
      Random{cycle.value << 24U | turbine << 8U | signal}.below(100'000));
}

struct ScriptedTurbine {
  ScriptedTurbine(TurbineId turbine, RecordingFolder& files, TurbineType its_type = {})
      : id(turbine), type(std::move(its_type)), folder(&files), recorder(id, type, test_cycle) {}

  void stop(StopCause cause) { latch = {cycle, cause}; }

  // One cycle, and whatever the two other threads would do in it.
  void step() {
    cycle = cycle + 1;
    BlackBoxEntry entry{.cycle = cycle, .hears = {true, false, true}, .latch = latch};
    entry.sensors = {noise(id, cycle, 0), noise(id, cycle, 1), noise(id, cycle, 2),
                     noise(id, cycle, 3), noise(id, cycle, 4)};
    if (!latch.is_set())
      entry.command = {Epoch{1}, {noise(id, cycle, 5), 7, false, Mode::generating}};
    SignalValues signals{cycle};
    for (unsigned input = 0; input < type.signals.all_inputs(); ++input)
      signals.inputs.push_back({noise(id, cycle, input), 20, quality});
    if (entry.command) signals.outputs.set(0, 80);
    recorder.add(entry, type.signals.empty() ? nullptr : &signals);
    now += test_cycle;
    if (now.time_since_epoch() % TurbineRecorder::collecting_period == 0ns)
      recorder.collect(*folder, now);
    if (now.time_since_epoch() % TurbineRecorder::answering_period == 0ns)
      recorder.answer(*folder, now);
  }

  void run(Duration span) {
    for (; span > 0ns; span -= test_cycle) step();
  }

  TurbineId id;
  TurbineType type;
  RecordingFolder* folder;
  TurbineRecorder recorder;
  Cycle cycle{100'000};
  TrueTime now{};
  Latch latch{};
  MeasurementQuality quality = MeasurementQuality::good;
};

}  // namespace tidal::recording
