// The keys of a scenario file, with their units and ranges, written down once. A Form is either the
// reader or the writer, so the two cannot drift apart. A key that is absent leaves its field at the
// default that scenario.hpp gives it.
#pragma once

#include <limits>

#include "config/ratings_keys.hpp"
#include "core/base/overloaded.hpp"
#include "lab/scenario/verbs.hpp"

namespace tidal::lab::form {

inline constexpr Duration longest = 24h;
inline constexpr double most_drift_ppm = 500'000;

// The table within [expect] whose limits hold only at this horizon.
inline std::string horizon_table(int cycles) { return "horizon_" + std::to_string(cycles); }

template <typename Form>
void describe(Form& form, ArraySize& array) {
  form.require("turbines");
  form.require("hosts");
  form.whole("turbines", array.turbines, 1, limits::turbines);
  form.whole("hosts", array.hosts, replicas_per_unit, limits::hosts);
  form.whole("spares", array.spares, 0, limits::spares);
  form.span("spare_after_s", array.spare_after, 1s, 500ms, longest);
  form.whole("zones", array.zones, 0, array.hosts);
  form.whole("gateways", array.gateways, 1, limits::gateways);
  form.whole("first_cycle", array.first_cycle.value, 0, std::int64_t{1} << 36);
  form.flag("older_build", array.older_build);
}

template <typename Form>
void describe(Form& form, Timing& timing) {
  form.span("cycle_us", timing.cycle, 1us, 1us, 1s);
  form.span("slot_us", timing.slot, 1us, 1us, 1s);
  form.span("clock_bound_us", timing.clock_bound, 1us, 1us, 1s);
  form.span("network_delay_us", timing.network_delay, 1us, 1us, 1s);
  form.number("drift_ppm", timing.drift_ppm, 0, 10'000);
  form.whole("horizon_cycles", timing.horizon_cycles, 0, limits::start_lead_cycles);
  form.span("ride_through_ms", timing.ride_through, 1ms, 0ms, limits::longest_ride_through);
}

template <typename Form>
void describe(Form& form, Ratings& ratings) {
  for_each_rating(ratings, [&]<typename T>(std::string_view key, T& value, T least, T most) {
    if constexpr (std::is_integral_v<T>) {
      form.whole(key, value, least, most);
    } else {
      form.number(key, value, least, most);
    }
  });
}

template <typename Form>
void describe(Form& form, Clocks& clocks) {
  form.number("drift_ppm", clocks.drift_ppm, 0, most_drift_ppm);
  form.choice("pattern", clocks.pattern, {"extremes", "uniform", "wander"});
  form.span("offset_ms", clocks.offset, 1ms, 0s, 1h);
  bool sync = clocks.sync == Sync::on;
  form.flag("sync", sync);
  clocks.sync = sync ? Sync::on : Sync::off;
}

template <typename Form>
void describe(Form& form, Network& network) {
  form.span("delay_us", network.delay, 1us, 0s, 1s);
  form.span("jitter_us", network.jitter, 1us, 0s, 1s);
}

template <typename Form>
void describe(Form& form, SeaState& sea) {
  form.choice("profile", sea.profile, {"flood", "slack", "storm"});
  form.number("turbulence", sea.turbulence, 0, 1);
}

template <typename Form>
void describe(Form& form, Operators& operators) {
  form.whole("count", operators.count, 0, 10'000);
  form.number("setpoints_per_s", operators.setpoints_per_s, 0, 100'000);
  if (form.present("setpoints_until_s", operators.setpoints_until)) {
    form.span("setpoints_until_s", *operators.setpoints_until, 1s, 0s, longest);
  }
  form.number("zipf", operators.zipf, 0, 10);
  form.number("watch_hz", operators.watch_hz, 0, 1000);
  form.number("dispatch_hz", operators.dispatch_hz, 0, 100);
  form.number("variety", operators.variety, 0, 1);
  form.number("races_per_s", operators.races_per_s, 0, 1000);
  form.flag("plain_stops", operators.plain_stops);
  form.whole("auto_restarts", operators.auto_restarts, 0, 1'000'000);
  form.span("auto_restart_after_ms", operators.auto_restart_after, 1ms, 0s, longest);
}

template <typename Form>
void describe(Form& form, Impairment& impairment) {
  form.number("loss_percent", impairment.loss_percent, 0, 100);
  form.span("delay_ms", impairment.delay, 1ms, 0s, 1min);
  form.span("jitter_ms", impairment.jitter, 1ms, 0s, 1min);
  form.number("duplicate_percent", impairment.duplicate_percent, 0, 100);
  form.number("reorder_percent", impairment.reorder_percent, 0, 100);
}

template <typename Form>
void describe(Form& form, Verb& any_verb) {
  const auto own_keys = Overloaded{
      [&](verb::Kill& kill) {
        form.choice("disk", kill.disk, {"keep", "unsynced_lost", "empty", "stale", "corrupt"});
      },
      [&](verb::Pause& pause) { form.flag("before_send", pause.before_send); },
      [&](verb::Stall& stall) {
        form.require("share_percent");
        form.require("median_ms");
        form.number("share_percent", stall.share_percent, 0, 100);
        form.span("median_ms", stall.median, 1ms, 10us, 1h);
        form.span("max_ms", stall.max, 1ms, 10us, 1h);
      },
      [&](verb::Cut& cut) {
        form.selectors("from", cut.from);
        form.flag("one_way", cut.one_way);
      },
      [&](verb::Degrade& degrade) {
        form.selectors("from", degrade.from);
        form.flag("one_way", degrade.one_way);
        describe(form, degrade.impairment);
      },
      [&](verb::Clock& clock) {
        form.span("step_us", clock.step, 1us, -longest, longest);
        if (form.present("drift_ppm", clock.drift_ppm)) {
          form.number("drift_ppm", *clock.drift_ppm, -most_drift_ppm, most_drift_ppm);
        }
      },
      [&](verb::CorruptState& corrupt) { form.flag("anywhere", corrupt.anywhere); },
      [&](verb::Garbage& garbage) { form.number("per_s", garbage.per_s, 0, 1'000'000); },
      [&](verb::SlowDisk& slow) { form.span("delay_ms", slow.delay, 1ms, 0s, 1h); },
      [&](verb::Sensor& sensor) {
        form.choice("fault", sensor.fault, {"none", "stuck", "out_of_range", "spikes"});
      },
      [&](verb::CpuHog& hog) { form.number("steal_percent", hog.steal_percent, 0, 100); },
      [&](verb::Curtail& curtail) {
        form.require("percent");
        form.number("percent", curtail.percent, 0, 100);
      },
      [&](verb::Grow& grow) {
        form.whole("new_turbines", grow.new_turbines, 0, limits::turbines);
        form.whole("new_hosts", grow.new_hosts, 0, limits::hosts);
      },
      [&](verb::SetLaw& set) {
        form.require("law");
        form.text("law", set.law);
      },
      [&](verb::Install& install) { form.flag("older_build", install.older_build); },
      [](auto&) {}};
  std::visit(own_keys, any_verb);
}

template <typename Form>
void describe(Form& form, ScenarioEvent& event) {
  form.choice("on", event.on_acknowledgement, {"time", "acknowledgement"});
  if (!event.on_acknowledgement) form.require("at_s");
  form.span("at_s", event.at, 1s, 0s, longest);
  form.verb("do", event.verb);
  if (traits_of(event.verb).reach != Reach::nothing) {
    form.require("target");
    form.selectors("target", event.target);
  }
  describe(form, event.verb);
  if (form.present("for_ms", event.lasts)) form.span("for_ms", *event.lasts, 1ms, 0s, longest);
  form.span("every_s", event.every, 1s, 0s, longest);
  form.whole("times", event.times, 1, 1'000'000);
}

// All but the events and the expectations, which are lists.
template <typename Form>
void describe(Form& form, Scenario& scenario) {
  using Signed = std::numeric_limits<std::int64_t>;  // TOML has no others
  form.text("name", scenario.name);
  form.whole("seed", scenario.seed, Signed::min(), Signed::max());
  form.span("duration_s", scenario.duration, 1s, 1ms, longest);
  form.section("array", scenario.array);
  form.section("timing", scenario.timing);
  form.section("ratings", scenario.ratings);
  form.section("clocks", scenario.clocks);
  form.section("network", scenario.network);
  form.section("sea", scenario.sea);
  form.section("operators", scenario.operators);
}

}  // namespace tidal::lab::form
