// What each register means. docs/modbus.md describes the same map, and sites wire their systems to
// it: a register may be added, but never moved.
#pragma once

#include <optional>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway::modbus {

// A unit id has 65,536 registers, too few for the largest array. So each id serves a thousand
// turbines, after a block for the whole array. Five blocks are the most that one request can read.
inline constexpr std::size_t block_words = 25;
inline constexpr std::size_t turbines_per_unit = 1000;
inline constexpr std::size_t first_turbine_address = 100;

using Block = std::array<std::uint16_t, block_words>;

// Whose block it is: a turbine's, or else the array's.
using Owner = std::optional<TurbineId>;

struct RegisterRef {
  Owner owner;
  std::size_t offset = 0;
};

std::optional<RegisterRef> place_of(std::uint8_t unit, std::size_t address, TurbineId turbines);

// Stands for a value that is not known to be current.
inline constexpr std::uint16_t no_value = 0x8000;

enum class Quality : std::uint8_t { invalid, good, partial };
enum class WriteOutcome : std::uint8_t { none, pending, done, refused, unknown };

// The last write to a block through this gateway.
struct LastWrite {
  std::uint16_t number = 0;
  WriteOutcome outcome = WriteOutcome::none;
  Cycle start;
};

Block turbine_block(const TurbineView& turbine);
Block array_block(const ArrayView& array, bool is_writable, LocalTime now);
void add_last_write(Block& block, const LastWrite& write);

// Whether one request may write `count` registers from here on.
bool is_writable(const RegisterRef& first, std::size_t count);

// What such a write asks for; none if a value is out of range.
std::optional<Change> change_of(const RegisterRef& first, std::span<const std::uint16_t> values,
                                const Ratings& ratings);

// The same for the block's turbines. The array's power limit is a share of each one's own rating.
std::optional<Submission> order_of(const RegisterRef& first, std::span<const std::uint16_t> values,
                                   const ArrayView& array);

}  // namespace tidal::gateway::modbus
