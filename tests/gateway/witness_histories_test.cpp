// Random histories of orders, trips, power cuts, old disks, wrong clocks and confirmations, against
// the real witness, seal, ancestry and step. TIDAL_HISTORIES=FIRST:COUNT plays others.
//
// Each order and trip has a number. Beside each disk the judge keeps the numbers that the disk has
// taken in. A released unit must obey the last order on each subject, if a gateway that has had its
// say has that order's number.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bitset>
#include <cstdlib>
#include <map>
#include <random>
#include <sstream>

#include "core/unit/ancestry.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/witness.hpp"

namespace tidal::gateway {
namespace {

using OrderNumbers = std::bitset<1024>;

enum Subject : std::uint8_t { lock_a, lock_b, stop, limit, tune_a, tune_b, law, share, trip };

class RandomHistory {
 public:
  // With `keeps_links`, the gateways share a ledger that loses no link of descent. Without
  // `marks_joins`, an ancestry does not show what a confirmation has joined.
  explicit RandomHistory(std::uint64_t seed, bool keeps_links = false, bool marks_joins = true)
      : random_(seed),
        count_(static_cast<GatewayIndex>(1 + seed % 3)),
        goes_back_(seed % 4 != 0),
        keeps_links_(keeps_links),
        marks_joins_(marks_joins) {
    for (GatewayIndex index = 0; index < count_; ++index) {
      gateways_.push_back({Witness{index, count_}});
      reboot(gateways_.back(), {});
    }
  }

  // What went wrong, and how. Empty if nothing did.
  std::string play() {
    cold_start({});
    settle();
    for (int left = 40 + pick(110); left > 0 && failure_.empty(); --left) {
      act(gateways_[pick(count_)]);
      pick(3) > 0 ? settle() : talk(gateways_[pick(count_)]);
      judge();
    }
    for (Machine& each : gateways_) each.is_away = false;
    for (Machine& each : gateways_) {
      settle();
      confirm(each);
    }
    settle();
    judge();
    expect(!state().seal.is_held, "held after a confirmation at each gateway");
    return failure_;
  }

 private:
  struct UnitDisks {
    SetpointState state;
    Latch latch;  // on the turbine's
    OrderNumbers taken_in;
  };

  struct GatewayDisk {
    WitnessEntries entries;
    WitnessNotes notes;
    OrderNumbers taken_in;
  };

  struct Machine {
    Witness witness;
    OrderNumbers taken_in;
    std::vector<GatewayDisk> copies{GatewayDisk{}};
    bool is_away = false;
    bool has_lost_its_disk = false;
    GenerationId checked{};  // the last in which the unit owed it nothing
  };

  struct LastOrder {
    std::optional<std::size_t> number;
    int value = 0;
  };

  int pick(std::size_t choices) { return static_cast<int>(random_() % choices); }
  SetpointState& state() { return unit_.state; }

  void tell(std::string_view what, auto number) { trace_ += fmt::format(" {}{}", what, number); }

  void expect(bool holds, std::string_view otherwise) {
    if (!holds && failure_.empty()) failure_ = fmt::format("{}:{}", otherwise, trace_);
  }

  void act(Machine& at) {
    const int kind = pick(21);
    tell("@", at.witness.self());
    if (kind < 7) {
      if (!at.is_away) order(at, static_cast<Subject>(pick(last_.size())));
    } else if (kind < 12) {
      cut_power(at);
    } else if (kind < 14) {
      tell("copy", copies_.size());
      copies_.push_back(unit_);
      new_run();  // only a turbine that is stopped in order leaves a proof
    } else if (kind < 15) {
      copy_disk(at);
    } else if (kind < 17) {
      at.is_away = pick(3) == 0;
      tell("away=", at.is_away);
    } else if (kind < 20 && !at.is_away) {
      confirm(at);
    }
  }

  void copy_disk(Machine& at) {
    tell("gateway-copy", at.copies.size());
    at.copies.push_back({{at.witness.entry(0)}, {at.witness.copy_of(0).note}, at.taken_in});
  }

  void reboot(Machine& at, const GatewayDisk& disk) {
    at.witness = {at.witness.self(), count_};
    at.witness.load(disk.entries, disk.notes);
    for (const DescentLink& link : links_) at.witness.add_link(0, link);
    at.taken_in = disk.taken_in;
    if (pick(4) > 0) at.witness.set_utc(UtcTime{1000h + pick(3) * 1h}, LocalTime{});
  }

  void cut_power(Machine& at) {
    if (pick(6) == 0) {
      copy_disk(at);
      const int copy = pick(at.copies.size());
      tell("gateway-disk", copy);
      at.has_lost_its_disk |= copy + 1 < std::ssize(at.copies);
      reboot(at, at.copies[copy]);
    }
    const bool restores = goes_back_ && pick(3) == 0;
    const int copy = pick(copies_.size());
    tell("cut", restores ? copy : -1);
    may_object_ |= restores;
    cold_start(restores ? copies_[copy] : unit_);
  }

  void cold_start(UnitDisks disks) {
    disks.state.configuration.format = newest_format;
    const HistoryPoint parent = disks.state.sealed().point();
    disks.state.generation_id = static_cast<GenerationId>(++cold_starts_);
    add_ancestor(disks.state, parent);
    disks.state.version.generation = cycle_ = cycle_ + 1;
    unit_ = disks;
    begin_hold(state().seal);
    new_run();
  }

  void new_run() {
    run_ = static_cast<RunId>(++ids_);
    count_change(state().seal);
  }

  void hear(Machine& at) {
    now_ += 100ms;
    cycle_ = cycle_ + 1;
    const SealedState sealed = state().sealed();
    const Report report{
        .sample = {.cycle = cycle_, .feedback = {.latch = unit_.latch, .run = run_}},
        .decided = cycle_,
        .newest = sealed.values,
        .saved_stop = {state().last_stop},
        .configuration = {.format = newest_format},
        .restarts = state().restarts,
        .seal = sealed.seal,
        .is_seal_saved = true};
    at.witness.on_decided(0, sealed);
    at.witness.on_sample(0, report, /*is_deciding=*/true);
    for (ReplicaIndex disk = 0; disk < 2; ++disk) at.witness.on_saved({0, disk}, sealed);
    if (keeps_links_) share_links(at);
    // HOLD-4: the ancestry keeps the last generation that each gateway has checked, and besides
    // those only the latest. So it may not reach an entry that is older than that check.
    const GenerationId taken_in = at.witness.entry(0).taken_in.generation;
    const std::size_t age = cold_starts_ - static_cast<std::size_t>(taken_in);
    const bool follows_every_link = keeps_links_ && marks_joins_;
    may_object_ |= !follows_every_link && taken_in != GenerationId{} && taken_in != at.checked &&
                   age > limits::ancestors - (count_ - 1U);
    expect(may_object_ || !at.witness.objects(0), "an objection, though no disk went back");
    if (!sealed.seal.owes(at.witness.self())) at.taken_in |= unit_.taken_in;
  }

  void share_links(Machine& at) {
    for (const auto& [turbine, link] : at.witness.take_new_links()) {
      links_.push_back(link);
      for (Machine& each : gateways_) each.witness.add_link(turbine, link);
    }
  }

  void talk(Machine& at) {
    if (at.is_away) return;
    hear(at);
    if (const auto testimony = at.witness.testimony(0, now_)) {
      tell(testimony->objects ? "no" : "yes", at.witness.self());
      apply_testimony(state(), *testimony);
      if (!marks_joins_) state().ancestry.joined = {};
      if (!state().seal.owes(at.witness.self())) at.checked = state().generation_id;
    }
    if (std::exchange(state().turbine_run.id, RunId{}) == refuted_run && !unit_.latch.is_set()) {
      unit_.latch = {cycle_, StopCause::unproven};
    }
  }

  void settle() {
    for (int round = 0; round < 4; ++round) {
      for (Machine& each : gateways_) talk(each);
    }
  }

  bool take(Machine& at, const Change& change) {
    cycle_ = cycle_ + 1;
    drop_old_receipts(state(), cycle_);
    const Revision before = state().version.revision;
    const Request request{.id = RequestId{++ids_},
                          .expiry = cycle_,
                          .change = change,
                          .known_stop = state().last_stop,
                          .clock = at.witness.clock(now_)};
    assign_revision(state(), request, cycle_);
    return state().version.revision != before;
  }

  void switch_law(Hash wanted) {
    state().seal.has_switched_law = true;
    state().configuration = {.since = cycle_ = cycle_ + 1, .law = wanted, .format = newest_format};
    count_change(state().seal);
  }

  // As the unit and its turbine now have it.
  int value_of(Subject subject) {
    const Setpoints& values = state().in_force.setpoints;
    switch (subject) {
      case lock_a:
      case lock_b: return state().locks.holds(LockId{subject + 1U}) ? 0 : 1;
      case stop: return values.run ? 1 : 0;
      case limit: return values.power_limit_w;
      case tune_a:
      case tune_b: return values.tuning.at(subject - tune_a);
      case law: return static_cast<int>(state().configuration.law);
      case share: return values.export_share_w.value_or(no_export_share);
      case trip: break;
    }
    return unit_.latch.is_set() ? 0 : 1;
  }

  Change share_of(int power_w) {
    return {.export_share_w = power_w, .export_order = ExportOrder{++ids_}};
  }

  bool carry_out(Machine& at, Subject subject) {
    const Seal& seal = state().seal;
    Change change;
    if (subject == law) {
      const auto wanted = static_cast<Hash>(1 + pick(3));
      const bool is_refused = seal.owes(at.witness.self()) || !seal.objected.empty();
      if (is_refused || wanted == state().configuration.law) return false;
      switch_law(wanted);
      return true;
    }
    if (subject == trip && !unit_.latch.is_set()) {
      unit_.latch = {cycle_ = cycle_ + 1, StopCause::overspeed};
      return true;
    }
    if (subject == trip) change.release_stop = unit_.latch.since;
    if (subject == stop) change.run = pick(2) == 0;
    if (subject == limit) change.power_limit_w = 100'000 * (1 + pick(5));
    if (subject == tune_a || subject == tune_b)
      change.tuning.at(subject - tune_a) = static_cast<std::uint16_t>(1 + pick(4));
    // In a hold a share raises no mark, and the export order's ledger answers for it.
    if (subject == share && seal.is_held) return false;
    if (subject == share) change = share_of(100'000 * (1 + pick(5)));
    if (subject <= lock_b && value_of(subject) == 0) {
      change.unlock = LockId{subject + 1U};
    } else if (subject <= lock_b) {
      change.run = false;
      change.lock.push_back(LockId{subject + 1U});
    }
    if (!take(at, change)) return false;
    if (subject == trip) unit_.latch = {};
    return true;
  }

  std::size_t count_order(Subject subject) {
    unit_.taken_in.set(orders_);
    last_.at(subject) = {orders_, value_of(subject)};
    tell(fmt::format("subject{}=", static_cast<int>(subject)), value_of(subject));
    return orders_++;
  }

  void order(Machine& at, Subject subject) {
    hear(at);
    if (!carry_out(at, subject)) return;
    const std::size_t number = count_order(subject);
    hear(at);
    at.witness.save_finished(at.witness.next_save().has_value());
    const bool is_copied =
        at.witness.on_disk(0).covers({state().generation_id, state().version.revision});
    if (is_copied || subject == trip) at.taken_in.set(number);
  }

  void retake(Machine& at, Keep keep) {
    if (const auto lost = at.witness.lost_law(0, keep)) switch_law(*lost);
    if (const auto lost = at.witness.lost_parameters(0, keep)) take(at, *lost);
    hear(at);
  }

  void confirm(Machine& at) {
    if (!state().seal.is_held) return;
    Witness& witness = at.witness;
    tell("confirm", witness.self());
    hear(at);
    if (const auto lost = witness.retaking(0)) take(at, *lost);
    // The export limit's controller allows no confirmation until the limit is set again.
    const int share_w = witness.entry(0).values.setpoints.export_share_w.value_or(no_export_share);
    if (witness.objects(0) && share_w < value_of(share)) take(at, share_of(share_w));
    hear(at);
    retake(at, Keep::surely_later);

    // The engineer's choice is a new order.
    const bool law_differs = witness.lost_law(0, Keep::witnessed).has_value();
    const Tuning differing = witness.lost_parameters(0, Keep::witnessed).value_or(Change{}).tuning;
    const Keep keep = pick(2) == 0 ? Keep::witnessed : Keep::present;
    retake(at, keep);
    if (law_differs) count_order(law);
    if (differing[0] != 0) count_order(tune_a);
    if (differing[1] != 0) count_order(tune_b);

    GatewaySet away;
    for (const Machine& each : gateways_) {
      if (each.is_away) away.insert(each.witness.self());
    }
    if (!witness.can_speak_for_itself(0)) {
      expect(at.has_lost_its_disk, "a gateway that kept its disk must be left out");
      away.insert(witness.self());
    }
    expect(witness.confirm(0, state().generation_id, away, now_ + 1s, keep), "not confirmed");
    talk(at);
  }

  void judge() {
    if (state().seal.is_held) return;
    for (std::uint8_t index = 0; const LastOrder& last : last_) {
      const auto subject = static_cast<Subject>(index++);
      const bool is_known = std::ranges::any_of(gateways_, [&](const Machine& each) {
        return last.number && !state().seal.owes(each.witness.self()) &&
               each.taken_in[*last.number];
      });
      const bool is_exact = subject == tune_a || subject == tune_b || subject == law;
      const int value = value_of(subject);
      if (is_known && (is_exact ? value != last.value : value > last.value)) {
        expect(false, fmt::format("subject {} is lost", static_cast<int>(subject)));
      }
    }
  }

  std::mt19937_64 random_;
  GatewayIndex count_;
  bool goes_back_;
  bool keeps_links_;
  bool marks_joins_;
  std::vector<DescentLink> links_;
  bool may_object_ = false;
  std::vector<Machine> gateways_;
  UnitDisks unit_;
  std::vector<UnitDisks> copies_{UnitDisks{}};
  std::array<LastOrder, trip + 1> last_;
  RunId run_{};
  Cycle cycle_{1000};
  LocalTime now_;
  std::size_t cold_starts_ = 0;
  std::size_t orders_ = 0;
  std::uint64_t ids_ = 0;
  std::string trace_, failure_;
};

// A state with equal values must not pass for the one in which the last of them was set.
TEST(RandomHistories, KeepWhatWasAddedOnAnotherBranchThoughAnObjectionHasLapsed) {
  EXPECT_EQ(RandomHistory{1'089'929}.play(), "");
}

// LATCH-3: an engineer keeps the unit's first law, and a gateway's old disk then has another.
TEST(RandomHistories, KeepAFirstLawThatAnEngineerHasChosen) {
  EXPECT_EQ(RandomHistory{1'000'702}.play(), "");
}

// A gateway's disk with a trip comes back after a confirmation without it.
TEST(RandomHistories, KeepATripThatAConfirmationDidNotKnowOf) {
  EXPECT_EQ(RandomHistory{3'053'781}.play(), "");
}

// A long hold, a gateway that was left out after it had confirmed, and two in which a latch was
// noted in another generation than the entry.
TEST(RandomHistories, HoldNoSoundUnitWhileTheAncestryReachesTheEntry) {
  for (const std::uint64_t seed : {3'173'104, 7'978'952, 3'489'284, 3'943'536})
    EXPECT_EQ(RandomHistory{seed}.play(), "");
}

void search_histories(bool keeps_links = false, bool marks_joins = true) {
  std::uint64_t first = 0;
  std::uint64_t count = 20'000;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread
  if (const char* asked = std::getenv("TIDAL_HISTORIES")) {
    char colon = 0;
    std::istringstream{asked} >> first >> colon >> count;
  }
  std::map<std::string, std::vector<std::string>> by_kind;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    const std::string failure = RandomHistory{seed, keeps_links, marks_joins}.play();
    if (failure.empty()) continue;
    by_kind[failure.substr(0, failure.find(':'))].push_back(fmt::format("{}, {}", seed, failure));
  }
  for (const auto& [kind, failures] : by_kind) {
    ADD_FAILURE() << failures.size() << " like seed "
                  << std::ranges::min(failures, {}, &std::string::size);
  }
}

TEST(RandomHistories, LoseNoWitnessedOrderAndHoldNoSoundUnit) { search_histories(); }

// Such is an ancestry that was migrated from format 12.
TEST(RandomHistories, WithUnmarkedJoinsLoseNoWitnessedOrderAndHoldNoSoundUnit) {
  search_histories(/*keeps_links=*/false, /*marks_joins=*/false);
}

TEST(RandomHistories, WithLinksOfDescentHoldNoSoundUnitHoweverOldAGatewaysDiskIs) {
  search_histories(/*keeps_links=*/true);
}

TEST(RandomHistories, WithUnmarkedJoinsLoseNoWitnessedOrderThroughALinkOfDescent) {
  search_histories(/*keeps_links=*/true, /*marks_joins=*/false);
}

}  // namespace
}  // namespace tidal::gateway
