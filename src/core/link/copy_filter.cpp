#include "core/link/copy_filter.hpp"

#include <algorithm>

namespace tidal {

Novelty CopyFilter::admit(const Header& header, Incarnation own, NetworkIndex network,
                          LocalTime at) {
  if (own != Incarnation{}) note_echo(header, own);
  const Novelty novelty = check_window(header, network, at);
  const bool is_rationed =
      novelty == Novelty::first_copy && own != Incarnation{} && header.incarnation != live_;
  return is_rationed && !is_within_quota(at) ? Novelty::repeated : novelty;
}

void CopyFilter::note_echo(const Header& header, Incarnation own) {
  if (header.echoed_incarnation != own) return;
  if (echoed_incarnation_ == own && header.echoed_sequence <= echoed_sequence_) return;
  live_ = header.incarnation;
  echoed_incarnation_ = own;
  echoed_sequence_ = header.echoed_sequence;
}

bool CopyFilter::is_within_quota(LocalTime at) {
  constexpr Duration per_frame = 2ms;  // as between the Endpoint's challenges
  constexpr int frames_at_once = 8;
  const LocalTime until = std::max(quota_spent_until_, at - frames_at_once * per_frame) + per_frame;
  if (until > at) return false;
  quota_spent_until_ = until;
  return true;
}

CopyFilter::SequenceWindow& CopyFilter::window_of(Incarnation sender) {
  auto* found = std::ranges::find(windows_, sender, &SequenceWindow::sender);
  if (found == windows_.end()) {
    found -= windows_.back().sender == live_ && live_ != Incarnation{} ? 2 : 1;
    *found = {.sender = sender};
  }
  std::rotate(windows_.begin(), found, found + 1);
  return windows_.front();
}

Novelty CopyFilter::check_window(const Header& header, NetworkIndex network, LocalTime at) {
  constexpr std::uint64_t width = 64;  // as that of the Endpoint's replay window
  const std::uint64_t sequence = header.sequence;
  SequenceWindow& window = window_of(header.incarnation);
  if (sequence > window.newest) {
    const std::uint64_t ahead = sequence - window.newest;
    for (std::uint64_t& seen : window.seen) seen = ahead < width ? seen << ahead : 0;
    window.newest = sequence;
  }
  const std::uint64_t behind = window.newest - sequence;
  if (behind >= width) return Novelty::repeated;
  const std::uint64_t bit = std::uint64_t{1} << behind;
  if ((window.seen.at(network) & bit) != 0) return Novelty::repeated;

  const bool is_known = ((window.seen[0] | window.seen[1]) & bit) != 0;
  window.seen.at(network) |= bit;
  receptions_.at(network) = {.frames = receptions_.at(network).frames + 1};
  Reception& other = receptions_.at(1 - network);
  if (!is_known && other.missed++ == 0) other.missed_since = at;
  if (!is_known) other.missed_until = at;
  return is_known ? Novelty::other_network : Novelty::first_copy;
}

// After a pause of the sender, a network that is merely the slower is a frame or two behind. And a
// sender that has fallen quiet, as a gateway does between orders, cannot show that a network is
// back.
bool CopyFilter::is_silent(NetworkIndex network, LocalTime now) const {
  const Reception& reception = receptions_.at(network);
  return reception.missed > 3 && reception.missed_until - reception.missed_since > 500ms &&
         now - reception.missed_until < 500ms;
}

}  // namespace tidal
