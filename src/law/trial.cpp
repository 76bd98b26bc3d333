#include "law/trial.hpp"

#include <fmt/format.h>
#include <sched.h>

#include "core/law/library_law.hpp"
#include "law/host/layout.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// A step that seems slow is timed again, since this machine may have been busy.
constexpr int retimings = 50;
constexpr std::int64_t steps_between_joins = 1'000;
constexpr double least_pitch_percent = 50;

constexpr int cases_per_growth_period = 6;  // which spans a library's ten-minute statistics
constexpr Duration until_the_ebb = 90min;

constexpr const char* unrestorable =
    "it is not restorable: it did not continue alike from its checkpoint";

struct LibraryScript {
  std::string_view name;
  SeaState sea;
  void (*disturb)(ClosedLoop& loop, std::int64_t percent) = nullptr;  // once for each
  std::int64_t switch_at_percent = 0;  // until then the shipped law is in control
};

void give_orders(ClosedLoop& loop, std::int64_t percent) {
  const Ratings& rated = loop.rotor().ratings();
  if (percent == 20) loop.setpoints.power_limit_w = rated.power_w * 2 / 5;
  if (percent == 40) loop.setpoints.speed_limit_urad_s = rated.lowest_speed_urad_s;
  if (percent == 65) loop.setpoints.run = false;
  if (percent == 30 || percent == 50 || percent == 80) loop.setpoints = unlimited(rated);
  if (percent % 10 == 5) loop.miss();
}

constexpr std::array scripts{
    LibraryScript{"flood", {SeaProfile::flood, 0.1, 1}},
    LibraryScript{"orders", {SeaProfile::flood, 0.1, 3}, give_orders},
    LibraryScript{"switch", {SeaProfile::storm, 0.1, 4}, nullptr, 30},
};

// A call is a switch of processes if both are on one core, and a far slower wake-up if not.
class StayOnThisCore {
 public:
  StayOnThisCore() {
    sched_getaffinity(0, sizeof before_, &before_);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  StayOnThisCore(const StayOnThisCore&) = delete;
  StayOnThisCore& operator=(const StayOnThisCore&) = delete;
  ~StayOnThisCore() { sched_setaffinity(0, sizeof before_, &before_); }

 private:
  cpu_set_t before_{};
};

struct LibraryCopy {
  LibraryCopy(const LawFiles& files, HostOptions options, bool hide_processor = false)
      : library(files, (options.hide_processor = hide_processor, options)),
        law(library, options.cycle) {}

  // Throws if the library fails.
  Actuation step(const LawInput& input) {
    const LawStep result = law.step(input);
    if (result.lost) throw InputError("a process of the test was ended or stalled; run it again");
    if (result.fault == LawFault::none) return result.actuation;
    throw LibraryRefused(fmt::format(
        "{}{}", result.fault == LawFault::overran ? "it is too slow: " : "", result.cause));
  }

  HostedLibrary library;
  LibraryLaw law;
};

class LibraryExaminer {
 public:
  LibraryExaminer(const LawFiles& files, const LibraryTrialOptions& options, LibraryTrial& trial)
      : options_(options),
        trial_(trial),
        first_(files, options.host),
        second_(files, options.host),
        older_(files, options.host, true),
        joiner_(files, options.host) {
    trial.other_processor_tried = older_.library.processor_is_hidden();
    trial.missing_inputs = first_.library.missing().inputs;
  }

  void run(const LibraryScript& script);
  void run_while_state_grows();

 private:
  void begin_afresh();
  Actuation step(const LawInput& input);
  void time_step(const LawInput& input, Bytes before);
  void check_for_leak() const;

  const LibraryTrialOptions& options_;
  LibraryTrial& trial_;
  LibraryCopy first_;
  LibraryCopy second_;
  LibraryCopy older_;
  LibraryCopy joiner_;
  std::int64_t steps_ = 0;               // in this case
  std::vector<std::size_t> heap_bytes_;  // after each of those
  std::vector<std::byte> room_ = std::vector<std::byte>(largest_checkpoint_bytes);
};

Actuation LibraryExaminer::step(const LawInput& input) {
  const Bytes before = first_.law.checkpoint(room_);
  trial_.largest_checkpoint_bytes = std::max(trial_.largest_checkpoint_bytes, before.size());
  const Actuation command = first_.step(input);
  const Hash digest = first_.law.digest();
  const auto require_same = [&](LibraryCopy& copy, const char* otherwise) {
    if (copy.step(input) != command || copy.law.digest() != digest) throw LibraryRefused(otherwise);
  };
  require_same(second_, "it is not deterministic: two processes gave different results");
  require_same(older_, "it is not deterministic: its results depend on the processor's features");

  if (++steps_ % steps_between_joins == 0 && !joiner_.law.restore(before)) {
    throw LibraryRefused(unrestorable);
  }
  // The joiner misses some steps before each checkpoint, so that its own past is of no help.
  if (steps_ >= steps_between_joins && steps_ % steps_between_joins < steps_between_joins / 2) {
    require_same(joiner_, unrestorable);
  }

  trial_.last_cost = first_.library.cost();
  heap_bytes_.push_back(trial_.last_cost.heap_bytes);
  if (!first_.library.state().empty()) time_step(input, before);
  return command;
}

void LibraryExaminer::time_step(const LawInput& input, Bytes before) {
  const auto took_in = [](const LibraryCopy& copy) {
    return copy.library.cost().call + copy.library.cost().scan;
  };
  Duration took = std::min(took_in(first_), took_in(second_));
  for (int count = 0; took > trial_.longest_step && count < retimings; ++count) {
    const bool restored = second_.law.restore(before);
    second_.step(input);
    if (!restored || second_.law.digest() != first_.law.digest())
      throw LibraryRefused(unrestorable);
    took = std::min(took, took_in(second_));
  }
  trial_.longest_step = std::max(trial_.longest_step, took);
  if (took <= options_.step_limit) return;
  throw LibraryRefused(fmt::format("it is too slow: a step took {:.0f} us, and may take {:.0f}",
                                   in_us(took), in_us(options_.step_limit)));
}

// A leak that is too slow to reach a limit here would reach it in service.
void LibraryExaminer::check_for_leak() const {
  const auto at_quarter = [&](std::size_t quarter) {
    return heap_bytes_[(heap_bytes_.size() - 1) * quarter / 4];
  };
  if (at_quarter(1) < at_quarter(2) && at_quarter(2) < at_quarter(3) &&
      at_quarter(3) < at_quarter(4)) {
    throw LibraryRefused(fmt::format("it leaks: its heap keeps growing, by {} bytes so far",
                                     at_quarter(4) - at_quarter(1)));
  }
}

// Calls `after_step` with the percentage of the case that has passed, and returns the energy in
// kWh.
double run_script(const LibraryScript& script, const LibraryTrialOptions& options, auto control,
                  auto after_step) {
  const Duration cycle = options.host.cycle;
  ClosedLoop loop{script.sea, cycle, 0ns, options.host.ratings, options.host.signals};
  double energy_kwh = 0;
  std::int64_t percent = 0;
  for (Duration time{}; time < options.case_length; time += cycle) {
    const std::int64_t before = std::exchange(percent, 100 * time / options.case_length);
    if (script.disturb != nullptr && percent != before) script.disturb(loop, percent);
    try {
      loop.step([&](LawMemory& memory, LawInput input) {
        if (percent < script.switch_at_percent) return pitch_and_brake_law(memory, input);
        if (before < script.switch_at_percent) input.handover = loop.actuation;
        return control(memory, input);
      });
      after_step(loop);
    } catch (const LibraryRefused& refusal) {
      throw LibraryRefused(fmt::format("at {:.2f} s {}", in_s(time), refusal.what()));
    }
    energy_kwh += loop.rotor().power_w() * in_s(cycle) / 3.6e6;
  }
  return energy_kwh;
}

void LibraryExaminer::begin_afresh() {
  for (LibraryCopy* copy : {&first_, &second_, &older_}) copy->law.reset();
  steps_ = 0;
  heap_bytes_.clear();
}

void LibraryExaminer::run(const LibraryScript& script) {
  begin_afresh();
  LibraryCase result{script.name};
  double generating = 0;
  double with_pitch = 0;
  result.energy_kwh = run_script(
      script, options_, [&](LawMemory&, const LawInput& input) { return step(input); },
      [&](const ClosedLoop& loop) {
        if (loop.latch().is_set()) {
          const bool overspeed = loop.top_speed_rad_s > options_.host.ratings.speed_rad_s();
          throw LibraryRefused(overspeed ? "it tripped a healthy turbine, whose rotor ran too fast"
                                         : "it tripped a healthy turbine");
        }
        result.top_speed_percent = 100 * loop.top_speed_rad_s / options_.host.ratings.speed_rad_s();
        result.digest = hash_of(std::array{result.digest, first_.law.digest()});
        const bool is_library_in_use = !first_.library.state().empty();
        generating += is_library_in_use && loop.actuation.mode == Mode::generating ? 1 : 0;
        with_pitch += first_.law.library_had_pitch() ? 1 : 0;
      });
  result.shipped_energy_kwh = run_script(script, options_, pitch_and_brake_law, [](auto&) {});
  result.pitch_percent = 100 * with_pitch / std::max(generating, 1.0);
  trial_.cases.push_back(result);

  check_for_leak();
  // Under a speed limit, and while a library's integrator catches up after a switch, the pitch is
  // rightly Tidal's.
  const bool left_alone = script.disturb == nullptr && script.switch_at_percent == 0;
  if (left_alone && result.pitch_percent < least_pitch_percent) {
    throw LibraryRefused(
        fmt::format("it does not hold the rotor's speed: Tidal had to, for {:.0f}% of the time",
                    100 - result.pitch_percent));
  }
  if (result.energy_kwh < result.shipped_energy_kwh / 2) {
    throw LibraryRefused("it generated less than half as much as the shipped law");
  }
}

// A ring of past readings changes more of the memory with each step, until it is full, and a leak
// may be rare. So this goes on while the state or the heap grows fast enough to outgrow its room
// before the library is next begun afresh.
void LibraryExaminer::run_while_state_grows() {
  const HostOptions& host = options_.host;
  const Duration period = cases_per_growth_period * options_.case_length;
  const auto will_fit = [&](std::size_t before, std::size_t now, std::size_t room) {
    return now + (now - before) * static_cast<std::size_t>(longest_library_run / period) <= room;
  };
  ClosedLoop loop{scripts.front().sea, host.cycle, 0ns, host.ratings, host.signals};
  begin_afresh();
  std::size_t state_bytes = 0;
  std::size_t heap_bytes = 0;
  bool state_fits = true;
  for (Duration time{}; time < until_the_ebb;) {
    const std::size_t state_before = state_bytes;
    const std::size_t heap_before = heap_bytes;
    for (const Duration end = time + (time == 0ns ? options_.case_length : period); time < end;
         time += host.cycle) {
      loop.step([&](LawMemory&, const LawInput& input) { return step(input); });
      state_bytes = std::max(state_bytes, first_.library.state().size());
      heap_bytes = std::max(heap_bytes, trial_.last_cost.heap_bytes);
    }
    state_fits = will_fit(state_before, state_bytes, largest_library_state_bytes);
    if (time > period && state_fits && will_fit(heap_before, heap_bytes, heap_room_bytes)) return;
  }
  if (state_fits) {
    throw LibraryRefused(
        fmt::format("it leaks: its heap keeps growing, and has {} bytes so far", heap_bytes));
  }
  throw LibraryRefused(
      fmt::format("its state keeps growing: {} bytes have changed so far, and at most 64 KiB may",
                  state_bytes));
}

}  // namespace

LibraryTrial try_library(const std::filesystem::path& library, const std::filesystem::path& input,
                         const LibraryTrialOptions& options) {
  return try_library(std::bind_front(gather_files, library, input), options);
}

LibraryTrial try_library(const FileSource& source, const LibraryTrialOptions& options) {
  const StayOnThisCore one_core;
  LibraryTrial trial{.step_limit = options.step_limit};
  std::string place;
  try {
    const LawFiles files = source(options.host);
    trial.law = hex_of(files.fingerprint());
    for (const LawFile& each : files.inputs()) trial.inputs.push_back(each.name);
    for (const LawFile& each : files.system_libraries())
      trial.system_libraries.push_back(each.name);
    LibraryExaminer examiner{files, options, trial};
    for (const LibraryScript& script : scripts) {
      place = fmt::format("in the case \"{}\", ", script.name);
      examiner.run(script);
    }
    place = "in a long run, ";
    examiner.run_while_state_grows();
  } catch (const LibraryRefused& refusal) {
    trial.refusal = place + refusal.what();
  }
  return trial;
}

std::string trial_text(std::string_view library, const LibraryTrial& trial) {
  std::string text;
  if (!trial.law.empty()) {
    text = fmt::format("law     {}\ninputs  {}\nuses    {}\n", trial.law,
                       fmt::join(trial.inputs, ", "), fmt::join(trial.system_libraries, ", "));
    if (!trial.missing_inputs.empty()) {
      text += fmt::format("lacks   {}\n", fmt::join(trial.missing_inputs, ", "));
    }
    text += '\n';
  }
  if (!trial.cases.empty()) {
    text += "case       kWh  shipped law's kWh  top speed %  own pitch %  digest\n";
    for (const LibraryCase& each : trial.cases) {
      text += fmt::format("{:8}{:6.1f}{:19.1f}{:13.1f}{:13.0f}  {:016x}\n", each.name,
                          each.energy_kwh, each.shipped_energy_kwh, each.top_speed_percent,
                          each.pitch_percent, static_cast<std::uint64_t>(each.digest));
    }
    text += '\n';
  }
  if (trial.refusal) {
    text += fmt::format("{} is refused: {}.\n", library, *trial.refusal);
  } else {
    text += fmt::format(
        "{} passes: it is deterministic, and restorable in another process.\n"
        "Its longest step took {:.1f} us of {:.0f}, and its largest checkpoint has {} bytes.\n",
        library, in_us(trial.longest_step), in_us(trial.step_limit),
        trial.largest_checkpoint_bytes);
    if (!trial.other_processor_tried) {
      text += "This machine cannot pose as another processor, so that was not tried.\n";
    }
  }
  return text;
}

}  // namespace tidal::law
