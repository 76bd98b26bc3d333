// Builds that claim the same versions must be able to stand in for each other. These tests pin what
// each version means. When one fails, either undo the change, or raise the version that it names
// and pin the new value: the array then cannot be upgraded to that build while it runs.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "control/fingerprint.hpp"
#include "control/shipped_laws.hpp"
#include "os/shell/plant_memory.hpp"
#include "unit/step.hpp"
#include "wire/endpoint.hpp"

namespace tidal {
namespace {

// All that base/codec.hpp goes by: the order, widths and bounds of a type's parts.
template <typename T>
std::string shape_of() {
  using namespace codec_detail;
  std::string shape;
  if constexpr (requires { T::last; }) {
    shape = fmt::format("enum{}<={}", sizeof(T), static_cast<int>(T::last));
  } else if constexpr (Scalar<T>) {
    shape = fmt::format("{}{}",
                        std::is_same_v<T, bool> ? "bool"
                        : std::is_signed_v<T>   ? "signed"
                                                : "number",
                        sizeof(T));
  } else if constexpr (Counted<T>) {
    shape = fmt::format("<={} {}", T::capacity, shape_of<typename T::value_type>());
  } else if constexpr (Array<T>) {
    shape = fmt::format("{} {}", std::tuple_size_v<T>, shape_of<typename T::value_type>());
  } else if constexpr (is_a<T, std::optional>) {
    shape = "?" + shape_of<typename T::value_type>();
  } else if constexpr (is_a<T, std::variant>) {
    [&]<typename... Each>(const std::variant<Each...>*) {
      ((shape += "|" + shape_of<Each>()), ...);
    }(static_cast<const T*>(nullptr));
  } else {
    boost::pfr::for_each_field(T{},
                               [&]<typename Field>(const Field&) { shape += shape_of<Field>(); });
  }
  return "(" + shape + ")";
}

template <typename... Each>
Hash shapes_of() {
  const std::string shapes = (shape_of<Each>() + ...);
  return hash_bytes(std::as_bytes(std::span{shapes}));
}

std::string pinned(int version, Hash hash) {
  return fmt::format("{}: {:016x}", version, static_cast<std::uint64_t>(hash));
}

Request drawn_request(const GroundState& state, Random& random) {
  Request request{.id = RequestId{random.below(200)},
                  .expiry = state.cycle + static_cast<int>(random.below(60))};
  if (random.chance(0.7)) request.change.power_limit_w = static_cast<int>(random.below(550'000));
  if (random.chance(0.2)) {
    request.change.speed_limit_urad_s = static_cast<int>(random.below(1'300'000));
  }
  if (random.chance(0.2)) request.change.run = random.chance(0.5);
  if (random.chance(0.1)) request.change.release_stop = state.cycle;
  if (random.chance(0.2)) request.start = state.cycle + static_cast<int>(random.below(30));
  if (random.chance(0.3)) request.seen = state.book.version.revision - 1;
  if (random.chance(0.8)) request.known_stop = state.book.last_stop;
  return request;
}

Inputs drawn_inputs(const GroundState& state, Random& random) {
  const auto any_seat = [&] { return static_cast<Seat>(random.below(replicas_per_unit)); };
  const auto sample_of = [&](Cycle cycle) {
    return PlantInput{cycle,
                      {.flow_mm_s = static_cast<std::int32_t>(random.below(3'000))},
                      random.chance(0.1) ? StopCause::overspeed : StopCause::none};
  };
  const int cycles = random.chance(0.05) ? 2 + static_cast<int>(random.below(4)) : 1;
  Inputs inputs{.sample = sample_of(state.cycle + cycles),
                .proposer = random.chance(0.002) ? any_seat() : state.membership.leader};
  for (int back = limits::repeated_samples; back > 0; --back) {
    if (random.chance(0.8)) inputs.earlier.push_back(sample_of(inputs.sample.cycle - back));
  }
  for (bool& present : inputs.present) present = !random.chance(0.002);
  if (random.chance(0.002)) inputs.admission = {any_seat(), Incarnation{random.next()}};
  if (random.chance(0.005)) inputs.drain = DrainOrder{};
  if (inputs.drain && !state.membership.drain.seat) inputs.drain->seat = any_seat();
  while (!inputs.requests.full() && random.chance(0.5)) {
    inputs.requests.push_back(drawn_request(state, random));
  }
  return inputs;
}

// Not the installed law, so that a new law is not taken for new frames as well.
Actuation law_that_remembers_its_inputs(LawMemory& memory, const LawInput& input) {
  memory[0] = memory[0] * 31 + static_cast<std::uint64_t>(hash_of(input));
  return {.trip = input.sensors.flow_mm_s < 30 ? Trip::overspeed : Trip::none};
}

Hash history_of_a_busy_unit() {
  constexpr std::array laws{InstalledLaw{{.step = law_that_remembers_its_inputs}}};
  const StateMachine machine{laws, 10ms};
  Random random{1};
  GroundState state{.cycle = Cycle{1}};
  for (int step = 0; step < 20'000; ++step) {
    state = machine.step(state, hash_of(state), drawn_inputs(state, random));
  }
  return hash_of(state);
}

TEST(Golden, FramesChangeOnlyWithTheFrameVersion) {
  EXPECT_EQ(pinned(frame_version, shapes_of<Header, Message, Tag>()), "7: d43db1a8545bfd44");
}

TEST(Golden, AGroundStateStepsOtherwiseOnlyWithTheFrameVersion) {
  EXPECT_EQ(pinned(frame_version, history_of_a_busy_unit()), "7: c8166ab1aaea330e");
}

TEST(Golden, SavedValuesChangeOnlyWithTheDiskVersion) {
  EXPECT_EQ(pinned(os::disk_version, shapes_of<DiskState, os::Remembered>()),
            "4: f97e2e77494957ae");
}

TEST(Golden, TheLawsResultsChangeOnlyWithTheLawVersion) {
  EXPECT_EQ(pinned(law_version, fingerprint_of(pitch_and_brake)), "2: 71e37289f1eb430b");
}

TEST(AFingerprint, TellsALawFromOneThatDiffersByAMillidegreeAboveRatedSpeed) {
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
