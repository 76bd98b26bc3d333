#include "core/link/row_codec.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/hash.hpp"

namespace tidal {
namespace {

// ---- The layout of a row ----

enum class UnitIs : std::uint8_t { next, same, given };

// The places whose bytes follow. A context remembers its set of places from row to row.
enum class Places : std::uint8_t { none, same, more, anew };

// From its lowest bits up, the lead's byte has 2, 2, 2, 1 and 1 bits for these.
struct RowLead {
  std::size_t context = 0;
  UnitIs unit = UnitIs::next;
  Places places = Places::none;
  bool has_shape = false;
  bool is_offered = false;

  [[nodiscard]] std::byte packed() const {
    return static_cast<std::byte>(context | static_cast<unsigned>(unit) << 2U |
                                  static_cast<unsigned>(places) << 4U |
                                  (has_shape ? 1U : 0U) << 6U | (is_offered ? 1U : 0U) << 7U);
  }
  static RowLead unpacked(unsigned bits) {
    return {bits & 3U, static_cast<UnitIs>(bits >> 2U & 3U), static_cast<Places>(bits >> 4U & 3U),
            (bits >> 6U & 1U) != 0, (bits >> 7U) != 0};
  }
};

// A shape is two numbers: the size times four plus the source, and the distance unless that is
// zero.
constexpr unsigned source_bits = 2;
constexpr std::uint8_t itself = 3;
constexpr std::size_t shortest_period_bytes = 8;

// Runs begin with their count, and a count of zero stands for the entire row. Each is a number: the
// bytes that it skips times four, plus its length if that is short. Otherwise its length follows.
constexpr unsigned length_bits = 2;
constexpr std::size_t long_run_bytes = 1U << length_bits;

struct PlaceRun {
  std::uint16_t begin;
  std::uint16_t end;
};
using Runs = Bounded<PlaceRun, most_image_bytes / 2 + 1, UntouchedRoom>;

constexpr std::size_t check_offset = sizeof(Layout) + max_encoded_bytes<Acknowledgement>();
constexpr std::size_t rows_offset = check_offset + sizeof(std::uint32_t);
constexpr std::uint64_t oldest_age = (std::uint64_t{1} << 28U) - 1;

constexpr std::size_t words_in(std::size_t bytes) { return (bytes + 7) / 8; }

std::byte* bytes_of(ImageWords& words) { return std::as_writable_bytes(std::span{words}).data(); }

// Numbers take seven bits in each byte, lowest first. The top bit says that another byte follows.
void put_number(std::byte*& at, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7U) *at++ = static_cast<std::byte>(number | 0x80U);
  *at++ = static_cast<std::byte>(number);
}

class Cursor {
 public:
  explicit Cursor(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] bool is_ok() const { return is_ok_; }
  [[nodiscard]] bool is_at_end() const { return rest_.empty(); }
  // Returns no bytes if there are too few.
  Bytes take(std::size_t count) {
    is_ok_ = is_ok_ && count <= rest_.size();
    if (!is_ok_) return {};
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  unsigned byte() {
    const Bytes one = take(1);
    return one.empty() ? 0 : std::to_integer<unsigned>(one[0]);
  }
  std::size_t number() {
    std::size_t number = 0;
    for (unsigned shift = 0; shift < 28; shift += 7) {
      const unsigned part = byte();
      number |= std::size_t{part & 0x7fU} << shift;
      if (part < 0x80) return number;
    }
    is_ok_ = false;
    return 0;
  }

 private:
  Bytes rest_;
  bool is_ok_ = true;
};

// ---- Changes ----

constexpr std::uint64_t digit_bias = 0x8080'8080'8080'8080;

// A byte of the result depends on no higher byte, so what lies beyond a row's end does no harm.
constexpr std::uint64_t change_from(std::uint64_t reference, std::uint64_t word) {
  return (word - reference + digit_bias) ^ digit_bias;
}

constexpr std::uint64_t changed_by(std::uint64_t reference, std::uint64_t change) {
  return (change ^ digit_bias) - digit_bias + reference;
}

static_assert(change_from(0x0100, 0x00ff) == 0xff && change_from(0x00ff, 0x0100) == 0x01);

void clear_beyond(std::size_t bytes, std::uint64_t* words) {
  if (bytes % 8 != 0) words[bytes / 8] &= (std::uint64_t{1} << (bytes % 8 * 8)) - 1;
}

// Fills `result` from as many of `words`. Beyond the reference's end, a change is the row itself.
template <auto combine>
void combine_all(Words reference, const std::uint64_t* words, std::size_t bytes,
                 std::uint64_t* result) {
  const std::size_t count = words_in(bytes);
  const std::size_t common = std::min(reference.size(), count);
  for (std::size_t at = 0; at < common; ++at) result[at] = combine(reference[at], words[at]);
  std::copy(words + common, words + count, result + common);
  clear_beyond(bytes, result);
}

// Likewise, for a row that is its own reference. `image` is either `words` or `result`.
template <auto combine>
void combine_with_itself(const std::uint64_t* image, std::size_t period, const std::uint64_t* words,
                         std::size_t bytes, std::uint64_t* result) {
  const Bytes earlier = std::as_bytes(std::span{image, words_in(bytes)});
  for (std::size_t at = 0; at < words_in(bytes); ++at) {
    std::uint64_t reference = 0;
    if (8 * at >= period) std::memcpy(&reference, &earlier[8 * at - period], sizeof reference);
    result[at] = 8 * at >= period ? combine(reference, words[at]) : words[at];
  }
  clear_beyond(bytes, result);
}

std::uint32_t with_row(std::uint32_t check, std::size_t unit, Bytes image) {
  const auto hash = static_cast<std::uint64_t>(hash_bytes(image));
  return std::rotl(check, 5) ^ static_cast<std::uint32_t>(hash + unit);
}

// ---- Choosing the places ----

// The bytes that are not zero in the words that `word_at` gives.
void find_runs(std::size_t words, const auto& word_at, Runs& runs) {
  for (std::size_t at = 0; at < words; ++at) {
    for (std::uint64_t left = word_at(at); left != 0;) {
      const auto byte = static_cast<unsigned>(std::countr_zero(left)) / 8;
      left &= ~(std::uint64_t{0xff} << (8 * byte));
      const auto place = static_cast<std::uint16_t>(8 * at + byte);
      if (runs.empty() || runs.back().end != place) runs.push_back({place, place});
      ++runs[runs.size() - 1].end;
    }
  }
}

// What the runs and their bytes take.
std::size_t cost_of(const Runs& runs) {
  const auto bytes_for = [](std::size_t number) -> std::size_t { return number < 0x80 ? 1 : 2; };
  std::size_t cost = bytes_for(runs.size());
  std::size_t end = 0;
  for (const PlaceRun& run : runs) {
    const std::size_t length = run.end - run.begin;
    cost += bytes_for((run.begin - end) << length_bits) + length;
    if (length >= long_run_bytes) cost += bytes_for(length);
    end = run.end;
  }
  return cost;
}

// A set of places is kept while it wastes little, since the next rows will probably need it all.
// If a set is `anew` and has no runs, it is the entire row.
Places choose_places(RowContext& context, ImageWords& change, Runs& runs) {
  constexpr std::size_t tolerated_waste = 12;
  const std::size_t words = words_in(context.size);
  const auto differing = [&](std::size_t at) { return change[at] ^ context.change[at]; };
  const auto outside = [&](std::size_t at) { return differing(at) & ~context.is_place[at]; };
  std::uint64_t any = 0;
  std::uint64_t any_outside = 0;
  for (std::size_t at = 0; at < words; ++at) {
    any |= differing(at);
    any_outside |= outside(at);
  }
  if (any == 0) return Places::none;

  std::size_t waste = 0;
  for (const std::uint16_t place : std::span{context.places}.first(context.place_count)) {
    waste += bytes_of(change)[place] == bytes_of(context.change)[place] ? 1 : 0;
  }
  if (any_outside != 0) find_runs(words, outside, runs);
  const Places widened = any_outside != 0 ? Places::more : Places::same;
  const std::size_t cost_widened = context.place_count + (runs.empty() ? 0 : cost_of(runs));
  if (waste <= tolerated_waste && cost_widened <= context.size) return widened;

  Runs anew;
  find_runs(words, differing, anew);
  const std::size_t cost_anew = cost_of(anew);
  // The next row is likely to be like this one, and would waste as much again.
  if (cost_widened + waste <= cost_anew + tolerated_waste && cost_widened <= context.size)
    return widened;
  runs.clear();
  if (cost_anew > context.size) return Places::anew;
  for (const PlaceRun& run : anew) runs.push_back(run);
  return Places::anew;
}

void put_runs(std::byte*& at, const Runs& runs, RowContext& context) {
  put_number(at, runs.size());
  std::size_t end = 0;
  for (const PlaceRun& run : runs) {
    const std::size_t length = run.end - run.begin;
    put_number(at, (run.begin - end) << length_bits | (length < long_run_bytes ? length : 0));
    if (length >= long_run_bytes) put_number(at, length);
    for (end = run.begin; end < run.end; ++end) context.add_place(end);
  }
  for (; runs.empty() && end < context.size; ++end) context.add_place(end);
}

bool take_runs(Cursor& cursor, RowContext& context) {
  const std::size_t count = cursor.number();
  std::size_t place = 0;
  for (std::size_t run = 0; run < std::max<std::size_t>(count, 1) && cursor.is_ok(); ++run) {
    std::size_t length = context.size;
    if (count != 0) {
      const std::size_t both = cursor.number();
      place += both >> length_bits;
      length = both % long_run_bytes != 0 ? both % long_run_bytes : cursor.number();
    }
    if (std::max(place, context.place_count) + length > context.size) return false;
    for (const std::size_t end = place + length; place < end; ++place) context.add_place(place);
  }
  return cursor.is_ok();
}

// Returns false, and writes nothing, if the context has that shape already.
bool put_shape(std::byte*& at, std::size_t size, std::uint8_t source, std::uint64_t distance,
               RowContext& context) {
  if (size == context.size && source == context.source && distance == context.distance)
    return false;
  put_number(at, size << source_bits | source);
  if (source != 0) put_number(at, distance);
  context.source = source;
  context.distance = distance;
  context.resize(size);
  return true;
}

void put_change(std::byte*& at, ImageWords& change, RowLead& lead, RowContext& context) {
  Runs runs;
  lead.places = choose_places(context, change, runs);
  if (lead.places == Places::none) return;
  if (lead.places == Places::anew) context.clear_places();
  if (lead.places != Places::same) put_runs(at, runs, context);
  for (const std::uint16_t place : std::span{context.places}.first(context.place_count))
    *at++ = bytes_of(context.change)[place] = bytes_of(change)[place];
}

bool take_shape(Cursor& cursor, RowContext& context) {
  const std::size_t shape = cursor.number();
  if (shape >> source_bits > most_image_bytes) return false;
  context.source = static_cast<std::uint8_t>(shape % (1U << source_bits));
  context.distance = context.source != 0 ? cursor.number() : 0;
  context.resize(shape >> source_bits);
  return context.source != itself || context.distance >= shortest_period_bytes;
}

// Brings the context up to the next row, whose lead and unit have been read.
bool take_change(Cursor& cursor, const RowLead& lead, RowContext& context) {
  if (lead.has_shape && !take_shape(cursor, context)) return false;
  if (lead.places == Places::none) return cursor.is_ok();
  if (lead.places == Places::anew) context.clear_places();
  if (lead.places != Places::same && !take_runs(cursor, context)) return false;
  const Bytes bytes = cursor.take(context.place_count);
  std::byte* const change = bytes_of(context.change);
  for (std::size_t at = 0; at < bytes.size(); ++at) change[context.places[at]] = bytes[at];
  return cursor.is_ok();
}

}  // namespace

void RowContext::resize(std::size_t bytes) {
  const std::size_t kept = std::min(size, bytes);
  std::fill(bytes_of(change) + kept, bytes_of(change) + 8 * words_in(bytes), std::byte{});
  std::fill(bytes_of(is_place) + kept, bytes_of(is_place) + 8 * words_in(bytes), std::byte{});
  if (bytes < size) {
    const auto* end = std::remove_if(places.data(), places.data() + place_count,
                                     [&](std::size_t place) { return place >= bytes; });
    place_count = static_cast<std::size_t>(end - places.data());
  }
  size = bytes;
}

void RowContext::clear_places() {
  place_count = 0;
  std::fill_n(is_place.begin(), words_in(size), 0);
}

void RowContext::add_place(std::size_t place) {
  places[place_count++] = static_cast<std::uint16_t>(place);
  bytes_of(is_place)[place] = std::byte{0xff};
}

// ---- Writing ----

// NOLINTNEXTLINE(*-member-init): the buffers are written before they are read
RowWriter::RowWriter(std::uint64_t frame, TurbineId first_unit,
                     const Acknowledgement& acknowledgement, SentReferences* references)
    : frame_(frame), first_unit_(first_unit), references_(references), used_(rows_offset) {
  Encoder encoder{payload_};
  encoder.put(Layout::differences);
  encoder.put(acknowledgement);
}

// Gives up the context that has been idle for longest.
std::size_t RowWriter::context_for(std::size_t likeness) {
  auto* use = std::ranges::find(uses_, likeness, &ContextUse::likeness);
  if (use == uses_.end()) use = std::ranges::min_element(uses_, {}, &ContextUse::last_row);
  *use = {likeness, rows_ + 1};
  return static_cast<std::size_t>(use - uses_.begin());
}

bool RowWriter::add(const RowImage& row, std::size_t period_bytes) {
  const std::size_t size = row.bytes.size();
  const std::size_t words = words_in(size);
  if (rows_ == most_rows_in_frame || words_ + words > most_words_in_frame) return false;
  ImageWords image;
  image[words - 1] = 0;
  std::memcpy(image.data(), row.bytes.data(), size);

  const auto unit = static_cast<std::uint8_t>(row.unit - first_unit_);
  const auto kind = std::to_integer<std::uint8_t>(row.bytes[kind_offset]);
  const std::optional<std::uint8_t> index =
      references_ != nullptr ? references_->table().index_of(kind) : std::nullopt;
  const StreamId stream{unit, index.value_or(0)};
  Reference reference = index ? references_->reference_for(stream, frame_) : Reference{};
  if (frame_ - reference.frame > oldest_age || reference.frame == frame_) reference = {};

  // A row with a reference needs little from its neighbour, and must not spoil the context for the
  // usual rows if it has another size.
  RowLead lead{.context = context_for((reference.frame != 0 ? size << 8U : 0) | kind)};
  RowContext& context = contexts_[lead.context];
  std::byte* at = &payload_[used_ + 1];
  if (unit != last_unit_ + 1) lead.unit = unit == last_unit_ ? UnitIs::same : UnitIs::given;
  if (lead.unit == UnitIs::given) *at++ = std::byte{unit};
  ImageWords change;
  if (!index && period_bytes >= shortest_period_bytes && 2 * period_bytes <= size) {
    lead.has_shape = put_shape(at, size, itself, period_bytes, context);
    combine_with_itself<change_from>(image.data(), period_bytes, image.data(), size, change.data());
  } else {
    lead.has_shape = put_shape(at, size, static_cast<std::uint8_t>(index ? *index + 1 : 0),
                               reference.frame != 0 ? frame_ - reference.frame : 0, context);
    combine_all<change_from>(reference.row, image.data(), size, change.data());
  }
  put_change(at, change, lead, context);
  const auto end = static_cast<std::size_t>(at - payload_.data());
  if (end > payload_bytes) return false;

  lead.is_offered = index && references_->offer(stream, frame_, Words{image}.first(words));
  payload_[std::exchange(used_, end)] = lead.packed();
  check_ = with_row(check_, unit, row.bytes);
  last_unit_ = unit;
  ++rows_;
  words_ += words;
  return true;
}

Bytes RowWriter::finish() {
  std::memcpy(&payload_[check_offset], &check_, sizeof check_);
  return Bytes{payload_}.first(used_);
}

// ---- Reading ----

void RowReader::reserve() {
  rows_.reserve(most_rows_in_frame);
  words_.reserve(most_words_in_frame);
}

RowReader::RebuildResult RowReader::read(Bytes payload, std::uint64_t frame, bool is_overtaken,
                                         TurbineId first_unit, KeptReferences& references) {
  first_unit_ = first_unit;
  rows_.clear();
  const RebuildResult result = rebuild(payload, frame, references);
  if (result != RebuildResult::rebuilt) {
    rows_.clear();
    // A frame that comes late may well need a reference which has been replaced since.
    if (result == RebuildResult::unreadable && !is_overtaken) references.refuse(frame);
    return result;
  }
  for (const RebuiltRow& row : rows_) {
    if (row.is_offered)
      references.keep(row.stream, frame, is_overtaken, row.reference, words_of(row));
  }
  references.on_rebuilt(frame, is_overtaken);
  return result;
}

RowReader::RebuildResult RowReader::rebuild(Bytes payload, std::uint64_t frame,
                                            KeptReferences& references) {
  Decoder decoder{payload};
  std::uint32_t expected_check = 0;
  decoder.get(acknowledgement_);
  if (!decoder.get(expected_check)) return RebuildResult::malformed;

  RowContexts contexts;
  std::uint32_t check = 0;
  std::size_t next_unit = 0;
  for (Cursor cursor{decoder.rest()}; !cursor.is_at_end();) {
    const RowLead lead = RowLead::unpacked(cursor.byte());
    const std::size_t unit = lead.unit == UnitIs::next   ? next_unit
                             : lead.unit == UnitIs::same ? next_unit - 1
                                                         : cursor.byte();
    next_unit = unit + 1;
    RowContext& context = contexts[lead.context];
    if (unit >= limits::units_per_group || !take_change(cursor, lead, context))
      return RebuildResult::malformed;
    const RebuildResult result =
        add_row(context, static_cast<std::uint8_t>(unit), lead.is_offered, frame, references);
    if (result != RebuildResult::rebuilt) return result;
    check = with_row(check, unit, (*this)[rows_.size() - 1].bytes);
  }
  return check == expected_check ? RebuildResult::rebuilt : RebuildResult::unreadable;
}

RowReader::RebuildResult RowReader::add_row(const RowContext& context, std::uint8_t unit,
                                            bool is_offered, std::uint64_t frame,
                                            KeptReferences& references) {
  const bool is_of_stream = context.source != 0 && context.source != itself;
  const std::uint64_t age = is_of_stream ? context.distance : 0;
  const std::size_t start =
      rows_.empty() ? 0 : rows_.back().first_word + words_in(rows_.back().size);
  const std::size_t end = start + words_in(context.size);
  const RebuiltRow row{.reference = age != 0 ? frame - age : 0,
                       .first_word = static_cast<std::uint32_t>(start),
                       .size = static_cast<std::uint16_t>(context.size),
                       .stream = {unit, static_cast<std::uint8_t>(context.source - 1)},
                       .is_offered = is_offered};
  if (row.size == 0 || rows_.size() == most_rows_in_frame || end > most_words_in_frame ||
      age >= frame || ((is_of_stream || is_offered) && !references.table().has(row.stream))) {
    return RebuildResult::malformed;
  }
  const std::optional<Words> reference =
      age != 0 ? references.find(row.stream, row.reference) : Words{};
  if (!reference) return RebuildResult::unreadable;

  if (words_.size() < end) words_.resize(end);
  std::uint64_t* const image = &words_[start];
  if (context.source == itself) {
    combine_with_itself<changed_by>(image, context.distance, context.change.data(), row.size,
                                    image);
  } else {
    combine_all<changed_by>(*reference, context.change.data(), row.size, image);
  }
  rows_.push_back(row);
  return RebuildResult::rebuilt;
}

bool RowReader::has_offers() const { return std::ranges::any_of(rows_, &RebuiltRow::is_offered); }

Words RowReader::words_of(const RebuiltRow& row) const {
  return Words{words_}.subspan(row.first_word, words_in(row.size));
}

RowImage RowReader::operator[](std::size_t index) const {
  const RebuiltRow& row = rows_[index];
  return {static_cast<TurbineId>(first_unit_ + row.stream.unit),
          std::as_bytes(words_of(row)).first(row.size)};
}

}  // namespace tidal
