#include "gateway/ledger/diary.hpp"

#include "os/system.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t most_at_hand = 1'024;

}  // namespace

Diary::Diary() : life_(static_cast<Life>(os::random_bits() >> (64 - exact_json_bits))) {}

Stretch Diary::add(LedgerRow row) {
  row.number = ++last_number_;
  at_hand_.push_back(std::move(row));
  if (at_hand_.size() > most_at_hand) at_hand_.pop_front();
  return {life_, last_number_ - 1, last_number_, {at_hand_.back()}};
}

Stretch Diary::after(std::int64_t number) const {
  Stretch stretch{life_, number, number};
  const std::int64_t newer = last_number_ - number;
  if (newer <= 0 || newer > std::ssize(at_hand_)) return stretch;
  std::size_t bytes = 0;
  for (auto row = at_hand_.end() - newer; row != at_hand_.end() && bytes <= stretch_bytes; ++row) {
    bytes += bytes_of(*row);
    stretch.rows.push_back(*row);
    stretch.through = row->number;
  }
  return stretch;
}

Stretch Diary::all_at_hand() const {
  return {
      life_, last_number_ - std::ssize(at_hand_), last_number_, {at_hand_.begin(), at_hand_.end()}};
}

}  // namespace tidal::gateway
