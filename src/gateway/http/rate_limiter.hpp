// Slows down whoever does something too often, such as guessing at a password. It is a token bucket
// for each key: a burst is allowed, and after that one action in each period.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "core/base/time.hpp"

namespace tidal::gateway {

class RateLimiter {
 public:
  RateLimiter(int burst, Duration period) : allowance_((burst - 1) * period), period_(period) {}

  // Zero if the key may act now.
  [[nodiscard]] Duration wait(const std::string& key, LocalTime now) const {
    return std::max(debt(key, now) - allowance_, Duration{});
  }

  // How long it will be until all that the key has done is forgotten.
  [[nodiscard]] Duration debt(const std::string& key, LocalTime now) const {
    const auto found = clear_at_.find(key);
    return found == clear_at_.end() ? Duration{} : std::max(found->second - now, Duration{});
  }

  void take(const std::string& key, LocalTime now) {
    if (now >= next_sweep_) {
      next_sweep_ = now + allowance_;
      std::erase_if(clear_at_, [&](const auto& one) { return one.second <= now; });
    }
    LocalTime& clear_at = clear_at_.try_emplace(key, now).first->second;
    clear_at = std::max(clear_at, now) + period_;
  }

  bool try_take(const std::string& key, LocalTime now) {
    const bool may = wait(key, now) == Duration{};
    if (may) take(key, now);
    return may;
  }

  void give_back(const std::string& key) {
    if (const auto found = clear_at_.find(key); found != clear_at_.end()) found->second -= period_;
  }

 private:
  Duration allowance_;
  Duration period_;
  std::map<std::string, LocalTime> clear_at_;  // when each key has its full burst again
  LocalTime next_sweep_ = LocalTime::min();
};

}  // namespace tidal::gateway
