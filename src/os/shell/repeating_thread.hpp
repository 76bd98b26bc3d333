// A thread that does its work, rests for a period, and so on. It ends at once if it is resting.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "core/base/time.hpp"

namespace tidal::os {

std::jthread repeating_thread(Duration period, auto work) {
  return std::jthread{[period, work](const std::stop_token& stop) {
    std::mutex unused;
    std::unique_lock lock{unused};
    std::condition_variable_any stopping;
    while (!stopping.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) work();
  }};
}

}  // namespace tidal::os
