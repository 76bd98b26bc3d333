#include "core/link/congestion.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

// A path may really have become longer, so the least round trip is forgotten by 1 ms a second.
constexpr double forgetting_ppm = 1000;
constexpr int cycle_parts_of_queue = 4;  // a queue counts once it holds a quarter of a cycle
constexpr int jitters_of_queue = 3;      // and this many times the jitter, or else a whole cycle
constexpr int round_trips_in_jitter = 16;
constexpr int slow_round_trips_to_back_off = 2;

// A network that loses a fifth of its frames at random stays below this.
constexpr double losses_to_back_off = 3;
constexpr double cycles_for_a_loss_to_fade = 8;

constexpr double least_share = 1.0 / 16;
// Heavy loss may have another cause, and replicas must catch up soon after it has ended.
constexpr double least_share_after_losses = 1.0 / 2;
constexpr double cycles_to_regain_all = 128;
constexpr double cycles_for_a_queue_to_drain = 10;
constexpr double shortest_pause_cycles = 50;
constexpr double longest_pause_cycles = 3200;

}  // namespace

// An oscillator may jump either way.
double Congestion::cycles_since(LocalTime then, LocalTime now) const {
  return in_s(abs(now - then)) / in_s(cycle_);
}

void Congestion::on_round_trip(Duration round_trip, LocalTime now, bool is_copying) {
  if (round_trip < 0ns || !is_within_max_duration(round_trip)) return;
  const Duration passed = abs(now - std::exchange(measured_at_, now));
  least_round_trip_ = std::min(least_round_trip_ + gain_over(passed, forgetting_ppm), round_trip);
  const Duration queue = round_trip - least_round_trip_;
  const bool is_slow =
      queue > std::min(cycle_ / cycle_parts_of_queue + jitters_of_queue * jitter_, cycle_);
  const Duration step = abs(round_trip - std::exchange(last_round_trip_, round_trip));
  jitter_ += (std::min(step, cycle_) - jitter_) / round_trips_in_jitter;
  slow_round_trips_ = is_slow ? slow_round_trips_ + 1 : 0;
  if (slow_round_trips_ >= slow_round_trips_to_back_off) back_off(now, is_copying, least_share);
}

void Congestion::on_loss_despite_copies(LocalTime now) {
  const double faded = cycles_since(std::exchange(lost_at_, now), now) / cycles_for_a_loss_to_fade;
  recent_losses_ = std::max(recent_losses_ - faded, 0.0) + 1;
  if (recent_losses_ >= losses_to_back_off) back_off(now, true, least_share_after_losses);
}

void Congestion::back_off(LocalTime now, bool is_copying, double least) {
  if (is_copying) {
    const bool is_again = cycles_since(paused_at_, now) < pause_cycles_ + shortest_pause_cycles;
    pause_cycles_ =
        is_again ? std::min(2 * pause_cycles_, longest_pause_cycles) : shortest_pause_cycles;
    paused_at_ = now;
  }

  share_ = std::clamp(least, share(now) / 2, share(now));
  backed_off_at_ = now;
  slow_round_trips_ = 0;
  recent_losses_ = 0;
}

double Congestion::share(LocalTime now) const {
  return std::min(share_ + cycles_since(backed_off_at_, now) / cycles_to_regain_all, 1.0);
}

bool Congestion::allows_copies(LocalTime now) const {
  return cycles_since(paused_at_, now) >= pause_cycles_ &&
         cycles_since(backed_off_at_, now) >= cycles_for_a_queue_to_drain;
}

}  // namespace tidal
