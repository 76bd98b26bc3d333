// Builds that speak the same format must be able to stand in for each other. formats.txt pins what
// each format means, and every build checks both that it speaks. So a change to an encoding fails
// here unless it is marked as new in a new format: CONTRIBUTING.md says how.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <map>

#include "control/input_hash.hpp"
#include "core/base/hash.hpp"
#include "core/base/random.hpp"
#include "core/control/installed_law.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/link/whole_rows.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/state_machine.hpp"
#include "gateway/link/witness.hpp"
#include "os/shell/programs.hpp"
#include "os/store.hpp"
#include "record/file_format.hpp"
#include "record/records.hpp"
#include "site/peer_probe.hpp"

namespace tidal {
namespace {

// Everything that decides an encoding: the order, widths and bounds of a type's parts.
template <typename T>
std::string shape_of(Format format) {
  using namespace codec_detail;
  if (!is_in<T>(format)) return {};
  std::string shape;
  if constexpr (requires { T::last; }) {
    shape = fmt::format("enum{}<={}", sizeof(T), static_cast<int>(T::last));
  } else if constexpr (Scalar<T>) {
    shape = fmt::format("{}{}",
                        std::is_same_v<T, bool> ? "bool"
                        : std::is_signed_v<T>   ? "signed"
                                                : "number",
                        sizeof(T));
  } else if constexpr (Opaque<T>) {
    shape = fmt::format("<={} bytes", T::room_bytes);
  } else if constexpr (Counted<T>) {
    shape = fmt::format("<={} {}", T::capacity, shape_of<typename T::value_type>(format));
  } else if constexpr (Array<T>) {
    shape = fmt::format("{} {}", std::tuple_size_v<T>, shape_of<typename T::value_type>(format));
  } else if constexpr (is_a<T, std::optional>) {
    shape = "?" + shape_of<typename T::value_type>(format);
  } else if constexpr (is_a<T, std::variant>) {
    [&]<typename... Each>(const std::variant<Each...>*) {
      // A new alternative goes last, or it would change the numbers of those behind it.
      ((shape += "|" + shape_of<Each>(format)), ...);
      shape.erase(shape.find_last_not_of('|') + 1);
    }(static_cast<const T*>(nullptr));
  } else {
    for_each_field(T{}, [&]<typename Field>(const Field&) { shape += shape_of<Field>(format); });
  }
  return (is_sparse<T> ? "sparse(" : "(") + shape + ")";
}

template <typename... Each>
Hash shapes_of(Format format) {
  const std::string shapes = (shape_of<Each>(format) + ...);
  return hash_bytes(std::as_bytes(std::span{shapes}));
}

std::string pinned(int version, Hash hash) {
  return fmt::format("{}: {:016x}", version, static_cast<std::uint64_t>(hash));
}

Request random_request(const GroundState& state, Random& random) {
  Request request{.id = RequestId{random.below(200)},
                  .expiry = state.cycle + static_cast<int>(random.below(60))};
  if (random.chance(0.7)) request.change.power_limit_w = static_cast<int>(random.below(550'000));
  if (random.chance(0.2)) {
    request.change.speed_limit_urad_s = static_cast<int>(random.below(1'300'000));
  }
  if (random.chance(0.2)) request.change.run = random.chance(0.5);
  if (random.chance(0.1)) request.change.release_stop = state.cycle;
  if (random.chance(0.2)) request.start = state.cycle + static_cast<int>(random.below(30));
  if (random.chance(0.3)) request.seen = state.setpoint_state.version.revision - 1;
  if (random.chance(0.8)) request.known_stop = state.setpoint_state.last_stop;
  const auto holder = static_cast<LockId>(1 + random.below(2));
  if (random.chance(0.1)) request.change.export_share_w = static_cast<int>(random.below(500'000));
  if (random.chance(0.1)) request.change.lock.push_back(holder);
  if (random.chance(0.2)) request.change.unlock = holder;
  if (random.chance(0.5)) request.seen_in = state.setpoint_state.generation_id;
  if (random.chance(0.1)) request.change.displaces = true;
  if (request.change.export_share_w) {
    request.change.export_order =
        state.setpoint_state.export_order + 1 - static_cast<int>(random.below(2));
  }
  return request;
}

ReplicaIndex any_replica(Random& random) {
  return static_cast<ReplicaIndex>(random.below(replicas_per_unit));
}

Note random_note(const GroundState& state, Random& random) {
  Note note{.stands_down = random.chance(0.002), .is_run_saved = random.chance(0.1)};
  if (random.chance(0.005)) note.drain = DrainOrder{};
  if (note.drain && !state.membership.drain.replica) note.drain->replica = any_replica(random);
  if (random.chance(0.005)) {
    UnitHosts& hosts = note.reconfiguration.emplace(state.configuration()).assignment.hosts;
    ++hosts[any_replica(random)];
  }
  if (random.chance(0.1)) note.move_step = static_cast<MoveStep>(random.below(4));
  if (random.chance(0.05)) {
    note.allowance =
        Allowance{static_cast<std::int32_t>(random.below(500'000)),
                  state.cycle + static_cast<int>(random.below(400)),
                  static_cast<std::uint32_t>(random.below(3)),
                  state.setpoint_state.export_order + static_cast<int>(random.below(2)),
                  static_cast<std::uint16_t>(random.below(100))};
  }
  if (random.chance(0.01))
    note.testimony = {GenerationId{7}, state.setpoint_state.seal.round, 0, 1};
  while (note.requests.size() < 4 && random.chance(0.5))
    note.requests.push_back(random_request(state, random));
  return note;
}

LogEntry random_entry(const StateMachine& machine, Random& random) {
  const GroundState& state = machine.state();
  const int cycles = random.chance(0.05) ? 2 + static_cast<int>(random.below(4)) : 1;
  LogEntry entry{state.cycle + cycles,
                 {.flow_mm_s = static_cast<std::int32_t>(random.below(3'000))},
                 random.chance(0.1) ? StopCause::overspeed : StopCause::none};
  if (random.chance(0.02)) entry.turbine_run = run_id_of(Incarnation{state.cycle.value});
  if (random.chance(0.002)) {
    entry.locks.changed = state.cycle;
    entry.locks.held.push_back(LockId{1});
  }
  const bool has_pair = random.chance(0.95);
  for (Turnout& each : entry.poll.turnout) {
    if (random.chance(0.002)) each.incarnation = Incarnation{random.next()};
    if (random.chance(0.95)) each.conduct = has_pair ? Conduct::matched : Conduct::unmatched;
  }
  if (!has_pair) return entry;
  const Ballot ballot = machine.ballot(0);
  entry.poll.obeyed = {ballot.digest, random.chance(0.002) ? ballot.successor : state.epoch};
  entry.poll.note = seal_note(random_note(state, random), state, machine.key());
  return entry;
}

// A law of the test's own, so that a change to the installed law does not change the pinned steps.
Actuation law_that_remembers_its_inputs(LawMemory& memory, const LawInput& input) {
  memory[0] = memory[0] * 31 + static_cast<std::uint64_t>(hash_of_input(input));
  return {.trip = input.sensors.flow_mm_s < 30 ? Trip::overspeed : Trip::none};
}

Hash history_of_a_busy_unit(Format format) {
  constexpr std::array laws{InstalledLaw{{.step = law_that_remembers_its_inputs}}};
  StateMachine machine{{laws}, 10ms, reference_model};
  Random random{1};
  GroundState state{.cycle = Cycle{1}};
  state.setpoint_state.configuration.format = format;
  begin_hold(state.setpoint_state.seal);
  state.setpoint_state.generation_id = GenerationId{7};
  state.setpoint_state.has_restarted = true;
  machine.start(state, NoteKey{1});
  for (int step = 0; step < 20'000; ++step) {
    ReplicaLog log;
    EXPECT_TRUE(machine.step(random_entry(machine, random), log));
  }
  std::vector<std::byte> room(machine.most_checkpoint_bytes());
  return hash_bytes(machine.checkpoint(room));
}

Testimony random_testimony(const Seal& seal, Random& random) {
  const auto near_top = [&] { return seal.top + static_cast<int>(random.below(6)) - 1; };
  Testimony testimony{.generation = GenerationId{7},
                      .round = seal.round,
                      .gateway = static_cast<GatewayIndex>(random.below(3)),
                      .gateways = 3,
                      .clock = random.chance(0.5) ? near_top() : Mark{},
                      .objects = random.chance(0.3),
                      .keeps_held = random.chance(0.2)};
  if (random.chance(0.7)) return testimony;
  Confirmation& confirmation = testimony.confirmation.emplace();
  confirmation.witnessed = seal;
  confirmation.witnessed.top = near_top();
  confirmation.witnessed.owed[0] = near_top();
  confirmation.left_out.bits = static_cast<std::uint8_t>(random.below(8));
  confirmation.has_lost_latch = random.chance(0.2);
  confirmation.witnessed_at = {static_cast<GenerationId>(random.below(12)), near_top()};
  return testimony;
}

// Many short holds, with what `history_of_a_busy_unit` lacks: objections, confirmations,
// parameters, switches of law and bad readings. Every step's digest counts.
Hash history_of_held_units(Format format) {
  constexpr std::array laws{InstalledLaw{{.step = law_that_remembers_its_inputs}, Hash{1}},
                            InstalledLaw{{.step = law_that_remembers_its_inputs}, Hash{2}}};
  Random random{2};
  Hash history{};
  int switches = 0;
  int releases = 0;
  for (int hold = 0; hold < 200; ++hold) {
    StateMachine machine{{laws}, 10ms, reference_model};
    GroundState first{.cycle = Cycle{1}};
    first.setpoint_state.configuration = {.law = Hash{1}, .format = format};
    first.setpoint_state.generation_id = GenerationId{7};
    first.setpoint_state.seal.top = Mark{100};
    begin_hold(first.setpoint_state.seal);
    machine.start(first, NoteKey{1});
    for (int step = 0; step < 100; ++step) {
      const GroundState& state = machine.state();
      const Seal& seal = state.setpoint_state.seal;
      LogEntry entry = random_entry(machine, random);
      if (random.chance(0.2)) entry.sensors.suspect = static_cast<std::uint8_t>(random.below(32));
      Note note = random_note(state, random);
      if (random.chance(0.1)) note.testimony = random_testimony(seal, random);
      if (random.chance(0.05)) {
        note.reconfiguration.emplace(state.configuration()).law = Hash{1 + random.below(2)};
      }
      for (Request& request : note.requests) {
        if (random.chance(0.1)) request.change.tuning.at(random.below(8)) = 5;
        if (random.chance(0.1)) request.change.only_in_hold = seal.hold_number();
        if (random.chance(0.1)) request.clock = seal.top + 3;
      }
      if (entry.poll.obeyed) entry.poll.note = seal_note(note, state, machine.key());
      ReplicaLog log;
      EXPECT_TRUE(machine.step(entry, log));
      history = hash_of(std::array{history, machine.ballot(0).digest});
    }
    switches += machine.state().law.fingerprint == Hash{2} ? 1 : 0;
    releases += machine.state().setpoint_state.seal.is_held ? 0 : 1;
  }
  EXPECT_GT(switches, 20);
  EXPECT_GT(releases, 20);
  return history;
}

// Digests, by a format's number and a subject.
using Pins = std::map<std::string, std::string>;

Pins pins_of_this_build() {
  Pins pins;
  const auto pin = [&](const auto& format, std::string_view subject, Hash hash) {
    pins[fmt::format("{}.{}", format, subject)] =
        fmt::format("{:016x}", static_cast<std::uint64_t>(hash));
  };
  for (Format format = first_format; format <= newest_format; ++format) {
    pin(format, "stores", shapes_of<DiskState, os::SavedTurbine>(format));
    pin(format, "witness", shapes_of<gateway::WitnessEntry>(format));
    pin(format, "witness-notes", shapes_of<gateway::WitnessNote>(format));
    pin(format, "records", shapes_of<Entry>(format));
    if (!Formats{}.speaks(format)) continue;
    pin(format, "frames", shapes_of<Message>(format));
    pin(format, "steps", history_of_a_busy_unit(format));
    pin(format, "holds", history_of_held_units(format));
  }
  // These are read before their format is known, or are signed by one node for a third.
  pin("every", "headers",
      shapes_of<Header, Layout, RowHead, Tag, Command, ChunkHeader, ProbeRequest, ProbeReply>(
          first_format));
  // A turbine's recordings of its stops name no format, and are written in that of format 12.
  pin("every", "recordings", shapes_of<BlackBoxEntry, SignalValues>(12));
  pin("every", "store_size", hash_of(os::StoreOf<DiskState>::file_bytes()));
  return pins;
}

TEST(Golden, EveryFormatMeansWhatItDid) {
  const char* path = TIDAL_SOURCE_DIR "/tests/maintenance/formats.txt";
  const Pins pins = pins_of_this_build();
  // Writes the pins anew, which saves working them out by hand; no gain was measured. Off, because
  // this test then cannot fail. Set it only for a format that is not released; journal/formats.md.
  if (std::getenv("TIDAL_PIN_FORMATS") != nullptr) {
    std::ofstream file{path};
    for (const auto& [subject, digest] : pins) file << subject << ' ' << digest << '\n';
  }
  Pins pinned;
  std::ifstream file{path};
  for (std::string subject; file >> subject;) file >> pinned[subject];
  for (const auto& [subject, digest] : pins) {
    EXPECT_EQ(digest, pinned[subject]) << subject << ": see \"A new format\" in CONTRIBUTING.md";
  }
}

TEST(Golden, TheShippedLawKeepsTheFingerprintThatIsInService) {
  EXPECT_EQ(pinned(law_version, fingerprint_of(pitch_and_brake)), "2: 02a0319eb446c43f");
}

TEST(AFingerprint, DistinguishesALawFromOneThatDiffersByAMillidegreeAboveRatedSpeed) {
  ControlLaw other = pitch_and_brake;
  other.step = [](LawMemory& memory, const LawInput& input) {
    Actuation actuation = pitch_and_brake.step(memory, input);
    if (input.sensors.rotor_speed_urad_s > reference_model.speed_urad_s &&
        actuation.mode == Mode::generating) {
      ++actuation.pitch_mdeg;
    }
    return actuation;
  };
  EXPECT_NE(fingerprint_of(other), fingerprint_of(pitch_and_brake));
}

}  // namespace
}  // namespace tidal
