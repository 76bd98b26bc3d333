#include "turbine/drivers/modbus_driver.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

namespace tidal {
namespace {

// It starts again at 1, and fits a PLC's signed integer.
constexpr int highest_heartbeat = INT16_MAX;

std::string explained(const ModbusFailure& failure, const ModbusPoint& point) {
  if (failure.exception != ModbusConnection::illegal_address) return failure.text;
  // Many manuals number the first input register 30001, and the first holding register 40001.
  const int series = point.address / 10'000;
  if ((series != 3 && series != 4) || point.address % 10'000 == 0) {
    return fmt::format("{} for address {}; check `table` and `address`, which counts from 0",
                       failure.text, point.address);
  }
  return fmt::format(R"({}; a manual's register {} is usually table = "{}", address = {})",
                     failure.text, point.address, series == 3 ? "input" : "holding",
                     point.address % 10'000 - 1);
}

}  // namespace

ModbusDriver::ModbusDriver(ModbusDevice device, const SignalSet& signals)
    : device_(std::move(device)),
      outputs_(signals.outputs),
      written_(device_.outputs),
      read_blocks_(plan_blocks(device_.channels, ModbusConnection::longest_read, device_.max_gap)),
      connection_(device_.server) {
  Duration soonest = Duration::max();
  for (std::size_t index = 0; index < signals.channels(); ++index) {
    soonest = std::min(soonest, signals.stale_after(index));
  }
  for (std::size_t index = 0; index < device_.channels.size(); ++index) {
    is_urgent_.push_back(index == signals.channels() || signals.stale_after(index) == soonest);
  }
  // One that gets no reply ends its poll, so it must not come before any that is more urgent.
  const auto stale_after = [&](const ModbusBlock& block) {
    Duration least = Duration::max();
    for (const std::size_t index : block.points) {
      least = std::min(least, is_urgent_[index] ? soonest : signals.stale_after(index));
    }
    return least;
  };
  std::ranges::stable_sort(read_blocks_, {}, stale_after);
  written_.push_back(device_.heartbeat);
  write_blocks_ = plan_blocks(written_, ModbusConnection::longest_write, 0);
  std::stable_partition(write_blocks_.begin(), write_blocks_.end(), [&](const ModbusBlock& block) {
    return std::count(block.points.begin(), block.points.end(), outputs_.size()) == 0;
  });
  last_taken_.resize(write_blocks_.size());
}

std::vector<ChannelRead> ModbusDriver::read() {
  read_points(device_.channels, read_blocks_, last_read_);
  return read_so_far();
}

std::vector<ChannelRead> ModbusDriver::read_so_far() const {
  return decoded(device_.channels, last_read_);
}

std::vector<ChannelRead> ModbusDriver::read_back() {
  read_points(written_, write_blocks_, last_read_back_);
  return decoded(written_, last_read_back_);
}

DeviceProblem ModbusDriver::write(std::span<const double> outputs, WriteDeadline deadline) {
  heartbeat_ = heartbeat_ % highest_heartbeat + 1;
  for (std::size_t at = 0; const ModbusBlock& block : write_blocks_) {
    std::vector<std::uint16_t> words;
    for (const std::size_t index : block.points) {
      const ModbusPoint& point = written_[index];
      const PointWords own = point.encode(index < outputs.size() ? outputs[index] : heartbeat_);
      words.insert(words.end(), own.begin(), own.begin() + point.width());
    }
    if (const auto failure = connection_.write(block.table, block.address, words, deadline)) {
      return fmt::format("writing at address {}: {}", block.address, failure->text);
    }
    last_taken_[at++] = std::move(words);
  }
  return std::nullopt;
}

DeviceProblem ModbusDriver::enter_safe_state() {
  connection_.give_up_waiting_at(WriteDeadline::max());
  // Each of these helps by itself, so one that is refused does not hold back the rest.
  std::optional<ModbusFailure> first = write_safe_value(outputs_.size());
  for (std::size_t index = 0; index < outputs_.size() && !(first && first->is_silence()); ++index) {
    const auto failure = safe_value(index) ? write_safe_value(index) : std::nullopt;
    if (!first) first = failure;
  }
  if (!first) return std::nullopt;
  return "writing the safe state: " + first->text;
}

// Every thread of a plant may call this. Silent units take turns, since a gateway that waited for
// two of them in a row would hold up the others for twice as long.
WriteDeadline ModbusDriver::take_turn_from(WriteDeadline earliest) {
  constexpr Duration spacing = 500ms;
  static std::mutex mutex;
  static std::map<std::pair<std::string, int>, WriteDeadline> free_from;
  const std::scoped_lock lock{mutex};
  WriteDeadline& free = free_from[{device_.server.host, device_.server.port}];
  const WriteDeadline turn = std::max(earliest, free);
  free = turn + spacing;
  return turn;
}

std::vector<OtherDecoding> ModbusDriver::other_decodings(std::size_t channel) const {
  if (last_read_.empty()) return {};
  return decoded_otherwise(device_.channels[channel], last_read_[channel]);
}

std::vector<OtherDecoding> ModbusDriver::other_decodings_of_output(std::size_t output) const {
  if (last_read_back_.empty()) return {};
  return decoded_otherwise(written_[output], last_read_back_[output]);
}

std::vector<OtherDecoding> ModbusDriver::decoded_otherwise(const ModbusPoint& point,
                                                           const PointRead& read) {
  if (read.failure) return {};
  std::vector<OtherDecoding> others;
  const auto add = [&](const char* setting, PointType type, WordOrder order) {
    ModbusPoint other = point;
    other.type = type;
    other.word_order = order;
    const bool is_same = type == point.type && (order == point.word_order || point.width() == 1);
    if (other.width() != point.width() || is_same) return;
    others.push_back({setting, other.decode(read.words)});
  };
  add(R"(word_order = "high_first")", point.type, WordOrder::high_first);
  add(R"(word_order = "low_first")", point.type, WordOrder::low_first);
  add(R"(type = "int16")", PointType::int16, point.word_order);
  add(R"(type = "uint16")", PointType::uint16, point.word_order);
  add(R"(type = "int32")", PointType::int32, point.word_order);
  add(R"(type = "float32")", PointType::float32, point.word_order);
  return others;
}

void ModbusDriver::read_points(std::span<const ModbusPoint> points,
                               std::span<const ModbusBlock> blocks, std::vector<PointRead>& reads) {
  reads.assign(points.size(), {});
  // Once the device is silent, the remaining requests would each wait for a timeout of their own.
  std::optional<ModbusFailure> silence;
  bool is_first = true;
  bool may_ask_again = between_requests_ != nullptr && !is_silent_;
  is_silent_ = true;
  const auto ask = [&](const ModbusBlock& block) {
    if (!std::exchange(is_first, false) && between_requests_) between_requests_();
    return read_block(points, block, reads);
  };
  const auto fetch = [&](const ModbusBlock& block) {
    auto failure = silence ? silence : ask(block);
    const auto is_urgent = [&](std::size_t index) { return is_urgent_.at(index); };
    if (failure && failure->is_silence() && may_ask_again &&
        std::ranges::any_of(block.points, is_urgent)) {
      may_ask_again = false;
      failure = ask(block);
    }
    if (failure && failure->is_silence()) silence = failure;
    is_silent_ = is_silent_ && silence;
    for (const std::size_t index : block.points) {
      reads[index].failure = failure;
      reads[index].is_asked = true;
    }
    return failure ? failure->exception : 0;
  };
  for (const ModbusBlock& block : blocks) {
    if (fetch(block) != ModbusConnection::illegal_address || block.points.size() == 1) continue;
    // Find out which address is missing, so that its neighbours are not blamed.
    for (const std::size_t index : block.points) {
      fetch({block.table, points[index].address, points[index].width(), {index}});
    }
  }
}

std::optional<ModbusFailure> ModbusDriver::read_block(std::span<const ModbusPoint> points,
                                                      const ModbusBlock& block,
                                                      std::span<PointRead> reads) {
  std::vector<std::uint16_t> words(block.count);
  if (auto failure = connection_.read(block.table, block.address, words)) return failure;
  for (const std::size_t index : block.points) {
    std::copy_n(words.begin() + (points[index].address - block.address), points[index].width(),
                reads[index].words.begin());
  }
  return std::nullopt;
}

std::optional<double> ModbusDriver::safe_value(std::size_t index) const {
  return index < outputs_.size() ? outputs_[index].safe : 0;
}

// Some devices take only the whole blocks of a demand. The rest of such a block is written as the
// device holds it, or as it last took it if it cannot be read.
std::optional<ModbusFailure> ModbusDriver::write_safe_value(std::size_t index) {
  const ModbusPoint& point = written_[index];
  const PointWords own = point.encode(safe_value(index).value_or(0));
  auto failure = connection_.write(point.table, point.address, std::span{own}.first(point.width()));
  const auto block = std::ranges::find_if(write_blocks_, [&](const ModbusBlock& each) {
    return std::ranges::count(each.points, index) > 0;
  });
  if (!failure || !failure->is_lasting_refusal() || block->points.size() == 1) return failure;

  std::vector<std::uint16_t> words(block->count);
  if (connection_.read(block->table, block->address, words))
    words = last_taken_[block - write_blocks_.begin()];
  if (words.empty()) return failure;
  for (const std::size_t each : block->points) {
    const ModbusPoint& other = written_[each];
    if (const std::optional<double> safe = safe_value(each)) {
      std::copy_n(other.encode(*safe).begin(), other.width(),
                  words.begin() + (other.address - block->address));
    }
  }
  return connection_.write(block->table, block->address, words);
}

std::vector<ChannelRead> ModbusDriver::decoded(std::span<const ModbusPoint> points,
                                               std::span<const PointRead> reads) {
  std::vector<ChannelRead> channels(points.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    if (const auto& failure = reads[index].failure) {
      channels[index].problem = explained(*failure, points[index]);
    } else if (reads[index].is_asked) {
      channels[index].value = points[index].decode(reads[index].words);
    }
  }
  return channels;
}

}  // namespace tidal
