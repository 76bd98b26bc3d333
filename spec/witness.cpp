// An exhaustive search of the rules in src/core/unit/seal.hpp and src/gateway/link/witness.hpp: one
// unit, two gateways, and any set of their disks emptied or put back. It checks that
//
//   - no turbine is released while a gateway that was not left out knows a lock that its unit lacks
//   - no gateway objects unless the unit's disks have gone back
//
// The disks of the unit's replicas and of its turbine are one disk here, a confirmation is one
// step, the clock is right, and there are no setpoints or ancestors. The simulator has those.
//
// usage: witness_model holds|breaks LOCKS CUTS COPIES RESTORES CONFIRMATIONS [SWITCH...]
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace {

using Byte = std::uint8_t;  // a state has no padding, so it is hashed and compared as bytes

constexpr Byte not_owed = 255;
constexpr Byte both_gateways = 3;
constexpr int marks_per_tick = 16;  // of the clock

// Bit i stands for the i-th lock that is taken. Olga takes the even ones, and Otto the odd.
constexpr Byte olgas = 0b0101;
constexpr Byte ottos = 0b1010;

// A unit knows only holders, so one lock of a holder's stands for all of them.
Byte holders_of(int locks) {
  return static_cast<Byte>(((locks & olgas) != 0 ? olgas : 0) | ((locks & ottos) != 0 ? ottos : 0));
}

struct Seal {
  Byte top = 0;
  Byte locks = 0;
  std::array<Byte, 2> owed{not_owed, not_owed};
  Byte added_at = 0;  // only in an entry

  [[nodiscard]] Byte mark_for(int gateway) const { return std::min(top, owed.at(gateway)); }
  friend bool operator==(const Seal&, const Seal&) = default;
};

struct Disks {
  Seal unit;
  std::array<Seal, 2> entries;
};

struct Report {
  Seal seal;
  bool is_held = false;
  bool is_of_this_round = true;
};

struct State {
  Disks disks;
  bool is_held = false;
  Byte vouched = 0;
  Byte clock = 0;
  std::array<Disks, 2> copies;
  Report late;
  Byte late_to = 2;  // the gateway, or 2 for none

  // The truth, which no rule reads.
  Byte live = 0;                  // locks that are not removed, and of which some copy is left
  std::array<Byte, 2> copy_at{};  // the live locks that each gateway has
  bool unit_went_back = false;

  // How often each has happened.
  Byte locks = 0, cuts = 0, copied = 0, restores = 0, confirmations = 0, delays = 0;

  Seal& unit() { return disks.unit; }
  [[nodiscard]] bool owes(int gateway) const { return disks.unit.owed.at(gateway) != not_owed; }
  [[nodiscard]] bool has_vouched(int gateway) const { return (vouched >> gateway & 1) != 0; }
};

struct Settings {
  int locks = 0, cuts = 0, copies = 0, restores = 0, confirmations = 0;
  bool has_late_reports = false;
  // The mutants. Each leaves out one rule.
  bool no_mark = false, no_freeze = false, no_added = false, no_clock = false, no_owed = false,
       no_carry = false;
};

class Search {
 public:
  explicit Search(const Settings& settings) : settings_(settings) {}

  // Returns how many states there are, or throws the steps that break a promise.
  std::size_t run() {
    reach({}, "start");
    for (at_ = 0; at_ < nodes_.size(); ++at_) {
      const State state = nodes_[at_].state;
      give_orders(state);
      for (const int gateway : {0, 1}) talk_to(state, gateway);
      if (state.is_held && state.vouched == both_gateways) release(state);
      inject_faults(state);
    }
    return nodes_.size();
  }

 private:
  struct Node {
    State state;
    std::size_t parent = 0;
    const char* step = "";
    int argument = 0;
  };

  // ---- The rules ----

  [[nodiscard]] bool is_behind(const Seal& unit, const Seal& entry, int gateway) const {
    const Byte mark = settings_.no_freeze ? unit.top : unit.mark_for(gateway);
    if (!settings_.no_mark && entry.top > mark) return true;
    return !settings_.no_added && entry.added_at > mark &&
           (entry.locks & ~holders_of(unit.locks)) != 0;
  }

  void record(Seal& entry, const Seal& unit, int gateway) const {
    if (is_behind(unit, entry, gateway)) {
      entry.locks |= unit.locks;
      if (unit.top > entry.top) entry.added_at = std::max(entry.added_at, unit.top);
    } else if (unit.owed.at(gateway) == not_owed) {
      entry = {unit.top, unit.locks, unit.owed, entry.added_at};
    }
  }

  void raise_top(State& state, bool has_clock) const {
    Seal& unit = state.unit();
    ++unit.top;
    if (state.is_held && has_clock && !settings_.no_clock) {
      unit.top = std::max(unit.top, static_cast<Byte>(++state.clock * marks_per_tick));
    }
  }

  static void hold(State& state) {
    for (const int gateway : {0, 1}) state.unit().owed.at(gateway) = state.unit().mark_for(gateway);
    state.is_held = true;
    state.vouched = 0;
    state.late.is_of_this_round = false;
  }

  void testify(State& state, int gateway, const Report& report) const {
    if (!report.is_of_this_round || (!state.is_held && !state.owes(gateway))) return;
    if (is_behind(report.seal, state.disks.entries.at(gateway), gateway)) {
      if (!state.unit_went_back && report.seal == state.unit()) fail("objects needlessly");
      if (!state.owes(gateway)) return;
      if (!state.is_held) {
        hold(state);
        raise_top(state, /*has_clock=*/false);
      }
      state.vouched &= static_cast<Byte>(~(1 << gateway));
      return;
    }
    if ((state.copy_at.at(gateway) & ~holders_of(state.unit().locks)) != 0) {
      fail("vouches though a live lock is missing");
    }
    if (state.owes(gateway)) {
      state.unit().owed.at(gateway) = not_owed;
      raise_top(state, /*has_clock=*/true);
    }
    if (state.is_held) state.vouched |= static_cast<Byte>(1 << gateway);
  }

  void confirm(State state, int gateway, bool leaves_out_other) {
    ++state.confirmations;
    Seal& unit = state.unit();
    const Seal& entry = state.disks.entries.at(gateway);
    const int other = 1 - gateway;
    const bool is_asked = state.owes(gateway) || !state.has_vouched(gateway);
    if (is_asked && is_behind(unit, entry, gateway)) {
      if (!state.unit_went_back) fail("a removed lock returns");
      unit.locks |= entry.locks;
      unit.top = std::max(unit.top, entry.top);
      unit.owed.at(other) =
          std::max(unit.owed.at(other), settings_.no_carry ? entry.top : entry.mark_for(other));
    }
    raise_top(state, /*has_clock=*/true);
    unit.owed.at(gateway) = not_owed;
    state.late.is_of_this_round = false;
    if (leaves_out_other && !state.has_vouched(other)) {
      state.vouched |= static_cast<Byte>(1 << other);
      unit.owed.at(other) = settings_.no_owed ? not_owed : unit.mark_for(other);
    }
    reach(state, leaves_out_other ? "confirm_without_other" : "confirm", gateway);
  }

  void release(State state) {
    Byte excused = holders_of(state.unit().locks);
    for (const int gateway : {0, 1}) {
      if (state.owes(gateway)) excused |= state.disks.entries.at(gateway).locks;
    }
    if ((state.live & ~excused) != 0) fail("runs under a live lock");
    raise_top(state, /*has_clock=*/true);
    state.is_held = false;
    state.vouched = 0;
    reach(state, "release");
  }

  // ---- What may happen ----

  void give_orders(const State& before) {
    if (before.locks < settings_.locks) {
      State state = before;
      const auto lock = static_cast<Byte>(1 << state.locks++);
      state.live |= lock;
      state.unit().locks |= lock;
      raise_top(state, /*has_clock=*/true);
      reach(state, "lock", before.locks);
    }
    for (const Byte holder : {olgas, ottos}) {
      if (before.is_held || (before.disks.unit.locks & holder) == 0) continue;
      State state = before;
      state.unit().locks &= static_cast<Byte>(~holder);
      state.live &= static_cast<Byte>(~holder);
      raise_top(state, /*has_clock=*/true);
      reach(state, "unlock", holder == ottos ? 1 : 0);
    }
  }

  void hear(State state, int gateway, const Report& report, const char* step) {
    if (report.is_held || report.seal.owed.at(gateway) != not_owed) testify(state, gateway, report);
    Seal& entry = state.disks.entries.at(gateway);
    const Byte before = state.copy_at.at(gateway);
    record(entry, report.seal, gateway);
    state.copy_at.at(gateway) = entry.locks & (before | (report.seal.locks & state.unit().locks));
    if ((before & ~holders_of(entry.locks) & ~holders_of(state.unit().locks)) != 0) {
      fail("forgets a live lock");
    }
    reach(state, step, gateway);
  }

  void talk_to(const State& before, int gateway) {
    const Report report{before.disks.unit, before.is_held};
    hear(before, gateway, report, "hear");
    if (settings_.has_late_reports && before.delays == 0) {
      State state = before;
      state.delays = 1;
      state.late = report;
      state.late_to = static_cast<Byte>(gateway);
      reach(state, "delay_a_report", gateway);
    }
    if (before.late_to == gateway) {
      State state = before;
      state.late = {};
      state.late_to = 2;
      hear(state, gateway, before.late, "hear_late");
    }
    if (!before.is_held || before.confirmations == settings_.confirmations) return;
    for (const bool leaves_out_other : {false, true}) confirm(before, gateway, leaves_out_other);
  }

  void inject_faults(const State& before) {
    if (before.cuts < settings_.cuts) {
      State state = before;
      ++state.cuts;
      hold(state);
      reach(state, "cut_power");
    }
    if (before.copied < settings_.copies) {
      State state = before;
      state.copies.at(state.copied++) = state.disks;
      reach(state, "copy_disks");
    }
    for (int which = 1; which < 8 && before.restores < settings_.restores; ++which) {
      restore(before, {}, which, "empty");
      for (int copy = 0; copy < before.copied; ++copy) {
        restore(before, before.copies.at(copy), which, copy == 0 ? "put_back" : "put_back_second");
      }
    }
  }

  // `which` has a bit for each gateway, and then one for the unit.
  void restore(const State& before, const Disks& copy, int which, const char* step) {
    State state = before;
    ++state.restores;
    if ((which & 4) != 0) {
      state.unit() = copy.unit;
      state.unit_went_back = true;
      hold(state);
    }
    for (const int gateway : {0, 1}) {
      if ((which >> gateway & 1) == 0) continue;
      state.disks.entries.at(gateway) = copy.entries.at(gateway);
      // A copy that is put on a gateway only after the unit has lost the lock is too late to count.
      state.copy_at.at(gateway) =
          copy.entries.at(gateway).locks & (before.copy_at.at(gateway) | before.disks.unit.locks);
    }
    reach(state, step, which);
  }

  // ---- The search ----

  // Nothing is claimed for a lock of which no copy is left.
  static void forget_lost_locks(State& state) {
    const Byte at_unit = holders_of(state.unit().locks);
    state.live &= static_cast<Byte>(at_unit | state.copy_at[0] | state.copy_at[1]);
    for (Byte& locks : state.copy_at) locks &= state.live;
  }

  void reach(State state, const char* step, int argument = 0) {
    forget_lost_locks(state);
    nodes_.push_back({state, at_, step, argument});
    const auto* bytes = static_cast<const char*>(static_cast<const void*>(&nodes_.back().state));
    if (!seen_.emplace(bytes, sizeof(State)).second) nodes_.pop_back();
  }

  [[noreturn]] void fail(const std::string& why) const {
    std::string steps;
    for (std::size_t index = at_; index > 0; index = nodes_[index].parent) {
      const Node& node = nodes_[index];
      steps.insert(0, std::string{" "} + node.step + '(' + std::to_string(node.argument) + ')');
    }
    throw std::domain_error(why + " after" + steps);
  }

  Settings settings_;
  std::deque<Node> nodes_;
  std::unordered_set<std::string_view> seen_;
  std::size_t at_ = 0;
};

static_assert(std::has_unique_object_representations_v<State>);

Settings settings_from(const std::vector<std::string>& words) {
  std::set<std::string> switches{words.begin() + 6, words.end()};
  const auto takes = [&](const char* name) { return switches.erase(name) > 0; };
  const auto count = [&](std::size_t index, int most) {
    const int value = std::stoi(words[index]);
    if (value < 0 || value > most) throw std::out_of_range("a bound is too high");
    return value;
  };
  const Settings settings{count(1, 4),       count(2, 3),        count(3, 2),
                          count(4, 3),       count(5, 3),        takes("late_reports"),
                          takes("no_mark"),  takes("no_freeze"), takes("no_added"),
                          takes("no_clock"), takes("no_owed"),   takes("no_carry")};
  if (!switches.empty()) throw std::invalid_argument(*switches.begin() + " is no switch");
  return settings;
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words{arguments + 1, arguments + count};
  try {
    if (words.size() < 6) throw std::invalid_argument("see the top of spec/witness.cpp for usage");
    std::printf("holds in %zu states\n", Search{settings_from(words)}.run());
    return words[0] == "holds" ? 0 : 1;
  } catch (const std::domain_error& broken) {
    std::printf("breaks: %s\n", broken.what());
    return words[0] == "breaks" ? 0 : 1;
  } catch (const std::exception& error) {
    std::printf("%s\n", error.what());
    return 2;
  }
}
