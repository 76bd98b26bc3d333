// Carries word of each saved request from the operators' threads to the director's, which may have
// a fault waiting for just that.
#pragma once

#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"

namespace tidal::lab {

class Acknowledgements {
 public:
  void add(TurbineId turbine) {
    {
      const std::scoped_lock lock{mutex_};
      turbines_.push_back(turbine);
    }
    heard_.notify_one();
  }

  // All that have come. Sleeps until there is one, for at most `patience`.
  std::vector<TurbineId> take(const std::stop_token& stop, Duration patience) {
    std::unique_lock lock{mutex_};
    heard_.wait_for(lock, stop, patience, [this] { return !turbines_.empty(); });
    return std::exchange(turbines_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any heard_;
  std::vector<TurbineId> turbines_;
};

}  // namespace tidal::lab
