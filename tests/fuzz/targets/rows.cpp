// A peer that has the key may put anything in a frame's payload. None of it crashes the receiver,
// makes it deliver a row that the sender did not write, or keeps true rows out for long.
#include "core/link/whole_rows.hpp"
#include "fuzz/target.hpp"
#include "link/linked_nodes.hpp"

namespace tidal::fuzz {
namespace {

constexpr TurbineId units = 6;
constexpr TurbineId first = LinkedNodes::first;

void post_samples(LinkedNodes& pair, std::uint64_t cycle) {
  for (TurbineId unit = first; unit < first + units; ++unit)
    pair.sender.post(unit, sample_of(unit, cycle));
}

const LinkedNodes& running() {
  static const LinkedNodes made = [] {
    LinkedNodes pair{LinkedNodes::station, LinkedNodes::controller(0), units};
    for (std::uint64_t cycle = 1; cycle <= 3; ++cycle) {
      post_samples(pair, cycle);
      pair.run_cycle();
    }
    return pair;
  }();
  return made;
}

Bytes payload_of(Bytes frame) {
  return frame.subspan(max_encoded_bytes<Header>(), frame.size() - header_and_tag_bytes);
}

// The sender's next frame, with another payload.
Packet frame_with(Bytes payload, LinkedNodes& pair) {
  pair.sender.links->touch(pair.receiver.self);
  Packet frame = pair.sender.transmit(pair.now).at(0).bytes;
  frame.resize(max_encoded_bytes<Header>());
  frame.insert(frame.end(), payload.begin(), payload.end());
  const Tag tag = authenticate(LinkedNode::key, frame);
  std::ranges::copy(std::as_bytes(std::span{tag}), std::back_inserter(frame));
  return frame;
}

// The piece is the content of a row, which the writer must carry exactly.
void check_round_trip(Bytes piece, LinkedNodes& pair) {
  auto sample = value_in<SampleFrame>(piece);
  if (Encoded{sample}.bytes().size() > message_bytes) return;
  pair.sender.post(static_cast<TurbineId>(first + piece.size() % units), sample);
  const std::vector<Row> rows = pair.run_cycle();
  ensure(rows.size() == 1 && bytes_of(rows[0].delivery.message) == bytes_of(sample),
         "a row was not rebuilt as it was written");
}

}  // namespace

std::vector<Input> seeds() {
  LinkedNodes pair = running();
  Input payloads;
  Input samples;
  for (std::uint64_t cycle = 4; cycle <= 6; ++cycle) {
    post_samples(pair, cycle);
    Backlog backlog;
    for (std::uint64_t entry = 3; entry < cycle; ++entry)
      backlog.extract.entries.append(Encoded{sample_of(first, entry).entry()}.bytes());
    pair.sender.post(first + 2, backlog);
    pair.run_cycle();
    for (const SentFrame& frame : pair.last_frames) append_piece(payloads, payload_of(frame.bytes));
    append_value(samples, sample_of(first, cycle));
  }
  Input whole;
  append_piece(whole, payload_of(write_frame({{}, {{first, {}, sample_of(first, 1)}}}, {})));
  return {payloads, samples, whole};
}

std::size_t try_input(Bytes input) {
  const std::vector<Bytes> pieces = pieces_of(input);
  LinkedNodes honest = running();
  for (const Bytes piece : pieces) check_round_trip(piece, honest);

  LinkedNodes pair = running();
  for (const Bytes piece : pieces) {
    for (const Row& row : pair.receiver.receive(frame_with(piece, pair), pair.now)) {
      ensure(Group{first, units}.serves(row.unit), "a row of another group got in");
      ensure(row.head.lead >= 0ns && row.head.lead < max_duration, "a bad lead got in");
    }
  }
  for (std::uint64_t cycle = 7; cycle <= 10; ++cycle) {
    post_samples(pair, cycle);
    const std::vector<Row> rows = pair.run_cycle();
    ensure(cycle < 10 || rows.size() == units, "junk kept out true rows");
    for (const Row& row : rows) {
      ensure(bytes_of(row.delivery.message) == bytes_of(sample_of(row.unit, cycle)),
             "junk changed a true row");
    }
  }
  return pieces.size();
}

}  // namespace tidal::fuzz
