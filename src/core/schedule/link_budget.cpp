#include "core/schedule/link_budget.hpp"

#include <algorithm>

namespace tidal {
namespace {

// Measured sizes, with some slack; see journal/link-budgets.md.
constexpr std::size_t frame_overhead_bytes = 120;  // a header, a tag and an acknowledgement
constexpr std::size_t sample_row_bytes = 24;
constexpr std::size_t vote_row_bytes = 20;
constexpr std::size_t heartbeat_row_bytes = 4;
constexpr std::size_t resent_entry_bytes = 30;
constexpr std::size_t order_bytes_per_cycle = 12;  // of one unit, during a farm-wide order
constexpr std::size_t report_bytes_per_cycle = 16;
constexpr std::size_t answer_bytes_per_cycle = 14;  // with their seals
constexpr std::size_t bytes_per_input = 6;          // a noisy one, with its share of a recording
constexpr std::size_t bytes_per_output = 4;
// That brings 50 checkpoints of 8 kB, five times ROSCO's, within a second and a half.
constexpr std::size_t checkpoint_frames = 2;
// A gateway sends each order as it comes while its link has credit, and a controller answers both
// before and after its save.
constexpr std::uint16_t request_frames = 10;
constexpr std::uint16_t answer_frames = 4;

// A group of one sends whole rows.
constexpr std::size_t whole_sample_bytes = 380;
constexpr std::size_t whole_entry_bytes = 70;
constexpr std::size_t lone_entries_per_cycle = 5;  // of its backlog
constexpr std::size_t lone_inputs_per_cycle = 8;   // long entries need all of a unit's quota
constexpr std::size_t whole_vote_bytes = 320;
constexpr std::size_t whole_heartbeat_bytes = 260;
constexpr std::size_t whole_report_bytes = 800;

std::size_t frames_for(std::size_t row_bytes) {
  constexpr std::size_t room = limits::datagram_bytes - frame_overhead_bytes;
  return (row_bytes + room - 1) / room;
}

LinkBudget rows_of(std::size_t bytes) {
  const std::size_t frames = frames_for(bytes);
  return {static_cast<std::uint32_t>(bytes + frames * frame_overhead_bytes),
          static_cast<std::uint16_t>(frames)};
}

LinkBudget full_frames(std::size_t frames) {
  return {static_cast<std::uint32_t>(frames * limits::datagram_bytes),
          static_cast<std::uint16_t>(frames)};
}

LinkBudget operator+(LinkBudget one, LinkBudget other) {
  return {one.bytes + other.bytes, static_cast<std::uint16_t>(one.datagrams + other.datagrams)};
}

// Any unit of a group may come to be of the type with the most signals.
std::size_t inputs_sent(const ArrayConfig& config) {
  std::size_t most = 0;
  for (const TurbineType& type : config.types.all) {
    if (!type.signals.empty()) most = std::max(most, type.signals.all_inputs());
  }
  return most;
}

std::size_t outputs_sent(const ArrayConfig& config) {
  std::size_t most = 0;
  for (const TurbineType& type : config.types.all) {
    most = std::max(most, type.signals.outputs.size());
  }
  return most;
}

}  // namespace

LinkBudget link_budget(const ArrayConfig& config, TurbineId units, NodeId from, NodeId to) {
  if (units == 0 || (units == 1 && !from.is_turbine() && !to.is_turbine())) return {};
  const std::size_t inputs = inputs_sent(config) * bytes_per_input;
  if (units == 1)
    return rows_of(lone_entries_per_cycle * whole_entry_bytes + lone_inputs_per_cycle * inputs);
  const std::size_t outputs = outputs_sent(config) * bytes_per_output;
  if (from.is_turbine()) {
    // Samples that are a little longer than usual spill into another frame.
    const LinkBudget samples = rows_of(units * (sample_row_bytes + inputs)) + LinkBudget{0, 1};
    return samples + samples + full_frames(frames_for(units * (resent_entry_bytes + inputs)));
  }
  if (to.is_turbine()) {
    const LinkBudget votes = rows_of(units * (vote_row_bytes + outputs));
    return votes + votes + rows_of(units * order_bytes_per_cycle);
  }
  if (from.is_replica() && to.is_replica())
    return rows_of(units * heartbeat_row_bytes) + full_frames(checkpoint_frames);
  if (to.is_gateway()) {
    const std::size_t reports = units * (report_bytes_per_cycle + (inputs + outputs) / 4);
    const auto answers = static_cast<std::uint32_t>(units * answer_bytes_per_cycle);
    return {full_frames(frames_for(reports)).bytes + answers, answer_frames};
  }
  if (from.is_gateway()) return {limits::datagram_bytes, request_frames};
  return rows_of(units * order_bytes_per_cycle);
}

LinkLoad load_to_allow(const ArrayConfig& config, TurbineId units, NodeId from, NodeId to) {
  const LinkBudget budget = link_budget(config, units, from, to);
  if (units > 1) return {static_cast<double>(budget.bytes), static_cast<double>(budget.datagrams)};
  const auto frames = [](std::size_t bytes, double per_cycle) {
    return LinkLoad{static_cast<double>(bytes) * per_cycle, per_cycle};
  };
  if (units == 0) return frames(frame_overhead_bytes, 1.0 / limits::distant_period_cycles);
  const std::size_t inputs = inputs_sent(config) * bytes_per_input;
  const std::size_t outputs = outputs_sent(config) * bytes_per_output;
  if (from.is_turbine()) {
    const LinkLoad samples = frames(whole_sample_bytes + inputs, 2);
    return {samples.bytes + budget.bytes, samples.datagrams + budget.datagrams};
  }
  if (to.is_turbine()) return frames(whole_vote_bytes + outputs, 2);
  if (from.is_replica() && to.is_replica()) return frames(whole_heartbeat_bytes, 1);
  return frames(whole_report_bytes + inputs + outputs, 1.0 / limits::report_period_cycles);
}

}  // namespace tidal
