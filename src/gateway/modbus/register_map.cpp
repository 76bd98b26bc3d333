#include "gateway/modbus/register_map.hpp"

#include <algorithm>

#include "gateway/link/shown_readings.hpp"

namespace tidal::gateway::modbus {
namespace {

// Offsets in a block. A name that ends in _32 takes two registers, the high half first.
namespace at {

// In every block.
constexpr std::size_t quality = 0;
constexpr std::size_t reintegrated_replicas = 10;
constexpr std::size_t cycle_32 = 12;
constexpr std::size_t power_limit = 15;
constexpr std::size_t speed_limit = 16;
constexpr std::size_t run = 17;
constexpr std::size_t restart = 18;
constexpr std::size_t released_stops = 19;
constexpr std::size_t write_number = 20;
constexpr std::size_t write_outcome = 21;
constexpr std::size_t write_start_32 = 22;
constexpr std::size_t deputy_commands = 24;

// In a turbine's.
constexpr std::size_t age = 1;
constexpr std::size_t condition = 2;
constexpr std::size_t mode = 3;
constexpr std::size_t power = 4;
constexpr std::size_t flow = 5;
constexpr std::size_t speed = 6;
constexpr std::size_t pitch = 7;
constexpr std::size_t torque = 8;
constexpr std::size_t stop_cause = 9;
constexpr std::size_t revision = 11;
constexpr std::size_t state = 14;

// In the array's.
constexpr std::size_t turbines = 1;
constexpr std::size_t commanded = 2;
constexpr std::size_t stopped = 3;
constexpr std::size_t total_power_32 = 4;
constexpr std::size_t total_limit_32 = 6;
constexpr std::size_t stale = 8;
constexpr std::size_t writable = 9;
constexpr std::size_t switched_off = 11;
constexpr std::size_t generating = 14;

}  // namespace at

// What one step of a register stands for.
constexpr std::int32_t total_power_step_w = 1000;
constexpr std::int64_t array_limit_steps = 10'000;  // to each turbine's rated power
constexpr std::int32_t speed_step_urad_s = 1000;
constexpr std::int32_t pitch_step_mdeg = 10;

// A larger turbine's power and torque would not fit, so they have steps ten times as large.
std::int32_t coarseness(const Ratings& ratings) { return ratings.power_w > 3'000'000 ? 10 : 1; }
std::int32_t power_step_w(const Ratings& ratings) { return 100 * coarseness(ratings); }

// Enumerators go out as their numbers.
static_assert(static_cast<int>(Condition::commanded) == 5 &&
              static_cast<int>(TurbineState::awaiting_locks) == 12 &&
              static_cast<int>(Mode::stopping) == 3 && static_cast<int>(StopCause::unproven) == 6);

template <typename Value>
std::uint16_t word(Value value) {
  return static_cast<std::uint16_t>(value);
}

// A wild sensor saturates, and never wraps round to something plausible.
std::uint16_t saturated(std::int64_t value) {
  return word(std::clamp<std::int64_t>(value, -INT16_MAX, INT16_MAX));
}

// A block has one quality for all its measurements and setpoints, so it is good only if each is.
bool is_good(const TurbineView& turbine) {
  return turbine.has_setpoints && ShownReadings{turbine}.are_all_known();
}

void put_32(Block& block, std::size_t offset, std::uint64_t value) {
  block.at(offset) = word(value >> 16U);
  block.at(offset + 1) = word(value);
}

Block blank_block() {
  Block block;
  block.fill(no_value);
  block[at::quality] = word(Quality::invalid);
  block[at::restart] = 0;
  return block;
}

// A register holds whole steps, and a bound may lie between two. Both of those then stand for the
// bound, so that a value which was read can be written back, and a limit can be lifted.
std::optional<std::int32_t> within(std::int32_t steps, std::int32_t step, std::int32_t least,
                                   std::int32_t most) {
  const std::int32_t value = steps * step;
  if (std::abs(value - most) < step) return most;
  if (std::abs(value - least) < step) return least;
  return least <= value && value <= most ? std::optional{value} : std::nullopt;
}

}  // namespace

std::optional<RegisterRef> place_of(std::uint8_t unit, std::size_t address, TurbineId turbines) {
  // Clients that take a TCP server for one device send 0 or 255.
  const std::size_t first = unit == 0 || unit == UINT8_MAX ? 0 : (unit - 1) * turbines_per_unit;
  if (first >= turbines) return std::nullopt;
  if (address < block_words) return RegisterRef{std::nullopt, address};
  if (address < first_turbine_address) return std::nullopt;
  const std::size_t nth = (address - first_turbine_address) / block_words;
  if (nth >= turbines_per_unit || first + nth >= turbines) return std::nullopt;
  return RegisterRef{static_cast<TurbineId>(first + nth),
                     (address - first_turbine_address) % block_words};
}

Block turbine_block(const TurbineView& turbine) {
  Block block = blank_block();
  if (turbine.age) block[at::age] = saturated(*turbine.age / 1ms);
  block[at::condition] = word(turbine.condition);
  block[at::state] = word(turbine.state);
  block[at::reintegrated_replicas] = turbine.reintegrated_replicas;
  if (!turbine.is_measured()) return block;

  if (turbine.mode) block[at::mode] = word(*turbine.mode);
  const ActuatorFeedback& feedback = turbine.sample.feedback;
  block[at::stop_cause] =
      word(feedback.latch.needs_restart() ? feedback.latch.cause : StopCause::none);
  block[at::released_stops] = word(feedback.released_stops % no_value);
  block[at::deputy_commands] = word(feedback.deputy_commands % no_value);
  if (!is_good(turbine)) return block;

  const Sensors& sensors = turbine.sample.sensors;
  const Setpoints& setpoints = turbine.newest.setpoints;
  block[at::quality] = word(Quality::good);
  block[at::power] = saturated(shown_power_w(turbine.sample) / power_step_w(turbine.ratings));
  block[at::flow] = saturated(sensors.flow_mm_s);
  block[at::speed] = saturated(sensors.rotor_speed_urad_s / speed_step_urad_s);
  block[at::pitch] = saturated(sensors.pitch_mdeg / pitch_step_mdeg);
  block[at::torque] = saturated(sensors.torque_nm / coarseness(turbine.ratings));
  put_32(block, at::cycle_32, turbine.sample.cycle.value);
  block[at::revision] = word(turbine.newest.version.revision.value % no_value);
  block[at::power_limit] = word(setpoints.power_limit_w / power_step_w(turbine.ratings));
  block[at::speed_limit] = word(setpoints.speed_limit_urad_s / speed_step_urad_s);
  block[at::run] = word(setpoints.run);
  return block;
}

Block array_block(const ArrayView& array, bool is_writable, LocalTime now) {
  const Summary summary = array.summary(now);
  Block block = blank_block();
  block[at::turbines] = word(summary.turbines);
  block[at::commanded] = word(summary.commanded);
  block[at::stopped] = word(summary.stopped);
  block[at::switched_off] = word(summary.count(TurbineState::switched_off));
  block[at::generating] = word(summary.count(TurbineState::generating));
  block[at::writable] = word(is_writable);
  block[at::reintegrated_replicas] = word(summary.reintegrated_replicas);

  // The register that curtails reads back what was set, whether or not the turbines may run.
  std::int64_t setpoints_w = 0;
  std::int64_t rated_w = 0;
  std::int64_t known = 0;
  Summary totals = array.empty_summary(now);
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    const TurbineView turbine = array.turbine(id, now);
    if (turbine.state == TurbineState::retired || !is_good(turbine)) continue;
    setpoints_w += std::min(turbine.newest.setpoints.power_limit_w, turbine.ratings.power_w);
    rated_w += turbine.ratings.power_w;
    totals.add(turbine);
    ++known;
  }
  const std::int64_t left_out = static_cast<std::int64_t>(summary.turbines) - known;
  block[at::stale] = word(left_out);
  if (known == 0) return block;

  block[at::quality] = word(left_out == 0 ? Quality::good : Quality::partial);
  put_32(block, at::total_power_32, totals.power_w / total_power_step_w);
  put_32(block, at::total_limit_32, totals.power_limit_w / total_power_step_w);
  put_32(block, at::cycle_32, summary.cycle.value);
  block[at::released_stops] = word(totals.released_stops % no_value);
  block[at::deputy_commands] = word(totals.deputy_commands % no_value);
  block[at::power_limit] = word(setpoints_w * array_limit_steps / rated_w);
  return block;
}

void add_last_write(Block& block, const LastWrite& write) {
  block[at::write_number] = write.number;
  block[at::write_outcome] = word(write.outcome);
  put_32(block, at::write_start_32, write.start.value);
}

// A restart is a request of another kind, so it cannot share one outcome with setpoints.
bool is_writable(const RegisterRef& first, std::size_t count) {
  if (first.offset == at::restart) return count == 1;
  return first.offset >= at::power_limit && first.offset + count <= at::restart;
}

std::optional<Change> change_of(const RegisterRef& first, std::span<const std::uint16_t> values,
                                const Ratings& ratings) {
  Change change;
  for (std::size_t offset = first.offset; const std::int32_t value : values) {
    bool fits = false;
    if (offset == at::power_limit) {
      const auto of_array_w = static_cast<std::int32_t>(
          (std::int64_t{value} * ratings.power_w + array_limit_steps - 1) / array_limit_steps);
      change.power_limit_w =
          first.owner ? within(value, power_step_w(ratings), 0, ratings.power_w) : of_array_w;
      fits = first.owner ? change.power_limit_w.has_value() : value <= array_limit_steps;
    } else if (offset == at::speed_limit) {
      change.speed_limit_urad_s =
          within(value, speed_step_urad_s, ratings.lowest_speed_urad_s, ratings.speed_urad_s);
      fits = change.speed_limit_urad_s.has_value();
    } else if (offset == at::run) {
      change.run = value == 1;
      fits = value <= 1;
    } else {
      change.release_stop = the_latched_stop;
      fits = value == 1;
    }
    if (!fits) return std::nullopt;
    ++offset;
  }
  return change;
}

std::optional<Submission> order_of(const RegisterRef& first, std::span<const std::uint16_t> values,
                                   const ArrayView& array) {
  Submission order{first.owner ? std::vector{*first.owner} : array.numbers().in_service()};
  const auto change = change_of(first, values, array.types().narrowest(order.turbines));
  if (!change) return std::nullopt;
  order.change = *change;
  if (!change->power_limit_w) return order;
  order.limit_power([&](TurbineId turbine) {
    return change_of(first, values.first(1), array.ratings(turbine))
        .value_or(*change)
        .power_limit_w.value_or(0);
  });
  return order;
}

}  // namespace tidal::gateway::modbus
