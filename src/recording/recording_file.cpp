#include "recording/recording_file.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <numeric>

#include "core/base/hash.hpp"

namespace tidal::recording {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration shortest_cycle = 1ms;

template <typename Number>
void put(Number number, Buffer& file) {
  std::ranges::copy(Encoded{number}.bytes(), std::back_inserter(file));
}

void put_piece(Bytes piece, Buffer& file) {
  put(static_cast<std::uint32_t>(piece.size()), file);
  file.insert(file.end(), piece.begin(), piece.end());
}

std::optional<Bytes> take_piece(Bytes& rest) {
  Decoder decoder{rest};
  std::uint32_t size = 0;
  if (!decoder.get(size) || size > decoder.rest().size()) return std::nullopt;
  rest = decoder.rest().subspan(size);
  return decoder.rest().first(size);
}

std::optional<RecordingHead> read_head(Bytes text) try {
  // Unlike the ordered one, this kind is built and destroyed without recursion.
  const auto json = nlohmann::json::parse(text.begin(), text.end());
  const Cycle cycle{json.at("cycle").get<std::uint64_t>()};
  const auto cycle_us = json.at("cycle_us").get<std::int32_t>();
  RecordingHead head{{json.at("turbine").get<TurbineId>(), cycle}, 1us * cycle_us};
  for (const nlohmann::json& column : json.at("columns")) {
    head.columns.push_back({column.at("name"), column.value("unit", ""),
                            column.value("counts_per_unit", 1.0),
                            column.value("words", std::vector<std::string>{})});
  }
  const bool is_sound = head.cycle_length >= shortest_cycle && cycle.value < INT64_MAX / 2 &&
                        !head.columns.empty() && head.columns.size() <= most_columns;
  return is_sound ? std::optional{std::move(head)} : std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

Json value_of(const RecordedColumn& column, std::int64_t cell) {
  if (cell == no_value) return {};
  if (!column.words.empty())
    return cell >= 0 && cell < std::ssize(column.words) ? Json(column.words.begin()[cell]) : Json{};
  if (column.counts_per_unit == 1) return cell;
  return static_cast<double>(cell) / column.counts_per_unit;
}

std::string cell_of(const Json& value) {
  if (value.is_null()) return "";
  if (value.is_number_float()) return fmt::format("{}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string utc_of(UtcTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second) / 1ms);
}

}  // namespace

std::string text_of(RecordingId id) { return fmt::format("{}-{}", id.turbine, id.cycle.value); }

std::optional<RecordingId> parse_recording_id(std::string_view text) {
  const char* end = text.data() + text.size();
  RecordingId id;
  const auto first = std::from_chars(text.data(), end, id.turbine);
  if (first.ec != std::errc{} || first.ptr == end || *first.ptr != '-') return std::nullopt;
  const auto second = std::from_chars(first.ptr + 1, end, id.cycle.value);
  return second.ec == std::errc{} && second.ptr == end ? std::optional{id} : std::nullopt;
}

Buffer write_recording_file(const RecordingHead& head, std::span<const Bytes> blocks) {
  Json json{{"turbine", head.id.turbine},
            {"cycle", head.id.cycle.value},
            {"cycle_us", head.cycle_length / 1us}};
  for (const auto& [name, unit, counts_per_unit, words] : head.columns) {
    Json& column = json["columns"].emplace_back(Json{{"name", name}});
    if (!unit.empty()) column["unit"] = unit;
    if (counts_per_unit != 1) column["counts_per_unit"] = counts_per_unit;
    if (!words.empty()) column["words"] = words;
  }
  Buffer file;
  const std::string text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  put_piece(as_bytes(std::span{text}), file);
  for (const Bytes block : blocks) put_piece(block, file);
  put(hash_bytes(file), file);
  return file;
}

bool is_intact(Bytes file) {
  Hash checksum{};
  return file.size() >= sizeof checksum && Decoder{file.last(sizeof checksum)}.get(checksum) &&
         checksum == hash_bytes(file.first(file.size() - sizeof checksum));
}

std::optional<RecordingTable> read_recording_file(Bytes file) {
  if (!is_intact(file)) return std::nullopt;
  Bytes rest = file.first(file.size() - sizeof(Hash));
  std::optional<RecordingHead> head = read_head(take_piece(rest).value_or(Bytes{}));
  if (!head) return std::nullopt;
  CycleRows rows{head->columns.size()};
  for (Cycle next = head->first(); !rest.empty();) {
    const std::optional<CycleRows> block =
        unpack_rows(take_piece(rest).value_or(Bytes{}), rows.width);
    if (!block) return std::nullopt;
    for (std::size_t index = 0; index < block->size(); ++index) {
      if (block->cycle(index) < next || block->cycle(index) > head->last()) continue;
      rows.append(block->row(index));
      next = block->cycle(index) + 1;
    }
  }
  return RecordingTable{std::move(*head), std::move(rows)};
}

Json table_json(const RecordingTable& table, std::vector<std::size_t> chosen) {
  const auto& [head, rows] = table;
  if (chosen.empty()) {
    chosen.resize(rows.width);
    std::iota(chosen.begin(), chosen.end(), 0);
  }
  const auto values_of = [&](std::size_t column) {
    Json values = Json::array();
    for (std::size_t index = 0; index < table.rows.size(); ++index)
      values.push_back(value_of(table.head.columns[column], table.rows.row(index)[column]));
    return values;
  };
  Json json{{"cycle_us", head.cycle_length / 1us}};
  json["cycles"] = values_of(0);
  Json& columns = json["columns"] = Json::array();
  for (const std::size_t index : std::span{chosen}.subspan(1)) {
    const RecordedColumn& column = head.columns[index];
    columns.push_back({{"name", column.name}, {"unit", column.unit}});
    columns.back()["values"] = values_of(index);
  }
  return json;
}

std::string table_csv_header(const Json& table) {
  std::string text = "utc,time (s),cycle";
  for (const Json& column : table.at("columns")) {
    const SignalScale signal{column.at("name"), column.at("unit")};
    text += ',' + (signal.unit.empty() ? signal.name : heading_of(signal));
  }
  return text + '\n';
}

std::string table_csv_rows(const Json& table) {
  const Duration cycle_length = 1us * table.at("cycle_us").get<std::int64_t>();
  const auto origin = table.at("cycle").get<std::int64_t>();
  const Json& utc_ms = table.at("utc_ms");
  std::vector<const Json*> columns{&table.at("cycles")};
  for (const Json& column : table.at("columns")) columns.push_back(&column.at("values"));
  std::string text;
  for (std::size_t index = 0; const Json& cycle : table.at("cycles")) {
    const Duration offset = cycle_length * (cycle.get<std::int64_t>() - origin);
    if (!utc_ms.is_null()) {
      text += utc_of(UtcTime{1ms * utc_ms.get<std::int64_t>()} +
                     std::chrono::round<UtcTime::duration>(offset));
    }
    text += fmt::format(",{}", in_s(offset));
    for (const Json* values : columns) text += ',' + cell_of(values->at(index));
    text += '\n';
    ++index;
  }
  return text;
}

}  // namespace tidal::recording
