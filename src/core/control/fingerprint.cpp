#include "core/control/fingerprint.hpp"

#include "core/base/hash.hpp"
#include "core/base/random.hpp"

namespace tidal {
namespace {

constexpr int episodes = 40;
constexpr int steps_per_episode = 50;

std::int32_t up_to(std::int32_t most, Random& random) {
  return static_cast<std::int32_t>(random.below(most + 1));
}

// From slack water to beyond cut-out, and from rest to overspeed.
LawInput drawn_situation(Random& random) {
  return {.sensors = {.flow_mm_s = up_to(3'300, random),
                      .rotor_speed_urad_s = up_to(reference_model.speed_urad_s * 5 / 4, random),
                      .pitch_mdeg = up_to(90'000, random) / (1 + up_to(9, random)),
                      .torque_nm = up_to(8'300, random),
                      .power_w = up_to(reference_model.power_w, random)},
          .setpoints = {.power_limit_w = up_to(reference_model.power_w, random),
                        .speed_limit_urad_s = reference_model.speed_urad_s -
                                              up_to(reference_model.speed_urad_s / 4, random),
                        .run = up_to(7, random) != 0},
          .stop_latched = up_to(15, random) == 0};
}

Hash hash_of_text(std::string_view text) { return hash_bytes(as_bytes(std::span{text})); }

Hash hash_of_declaration(const ControlLaw& law) {
  ensure(law.parameters.size() <= Tuning{}.size(), "a law has more parameters than a Tuning holds");
  Hash hash =
      hash_of(std::array{hash_of(law_version), hash_of_text(law.name), hash_of(law.family())});
  for (const Parameter& each : law.parameters) {
    ensure(each.minimum > 0 && each.allows(each.usual), "a parameter's range is wrong");
    const Hash range = hash_of(std::array{each.minimum, each.usual, each.maximum});
    hash = hash_of(std::array{hash, hash_of_text(each.name), range});
  }
  return hash;
}

}  // namespace

Hash fingerprint_of(const ControlLaw& law, Guard guard) {
  Random random{0};
  const Hash declared = hash_of_declaration(law);
  Hash hash = declared;
  for (int episode = 0; episode < episodes; ++episode) {
    LawMemory memory{};
    LawInput input = drawn_situation(random);
    for (int step = 0; step < steps_per_episode; ++step) {
      Actuation actuation;
      if (guard(law.step, memory, input, actuation) != LawFault::none) return declared;
      hash = hash_of(std::array{hash, hash_of(actuation), hash_of(memory)});
      input.elapsed = 10ms * (1 + up_to(4, random));
      input.sensors.flow_mm_s += up_to(20, random) - 10;
      input.sensors.rotor_speed_urad_s += up_to(4'000, random) - 2'000;
      input.sensors.pitch_mdeg = actuation.pitch_mdeg;
      input.sensors.torque_nm = actuation.torque_nm;
    }
  }
  return hash;
}

}  // namespace tidal
