#include "law/shared_library.hpp"

#include <algorithm>

namespace tidal::law {
namespace {

constexpr Duration poll_period = 1s;

bool makes_first_call(HostedLibrary& host, HostUse use, const HostOptions& options) {
  LibraryState blank;
  const DisconOutcome outcome = host.call(
      blank, use, start_up_records(options.ratings, options.cycle, 1, &options.signals), {});
  return outcome.fault == LawFault::none && !outcome.lost;
}

}  // namespace

SharedLibrary::SharedLibrary(int server, Hash fingerprint, HostOptions options,
                             std::size_t turbines)
    : server_(server),
      fingerprint_(fingerprint),
      options_(std::move(options)),
      has_many_turbines_(turbines > 1) {
  if (!has_many_turbines_) return;
  HostPointer host = std::make_unique<HostedLibrary>(server_, fingerprint_, options_);
  const bool works_alone = makes_first_call(*host, HostUse::alone, options_);
  const bool has_room = !host->is_crowded();
  is_shared_ = !works_alone || (has_room && makes_first_call(*host, HostUse::shared, options_));
  if (host->is_lost()) throw LibraryRefused("its process ended during its first calls");
  if (!is_shared_) return;
  identity_ = host->identity();
  host->run_in_real_time();
  common_ = std::move(host);
  thread_ = std::thread{[this] { keep_standbys(); }};
}

SharedLibrary::~SharedLibrary() {
  is_closing_ = true;
  wake_.post();
  if (thread_.joinable()) thread_.join();
}

// A first call takes a fault for each page that it touches. This one keeps those out of the cycle.
HostPointer SharedLibrary::start_host() const {
  HostPointer host = std::make_unique<HostedLibrary>(server_, fingerprint_, options_);
  makes_first_call(*host, HostUse::alone, options_);
  host->run_in_real_time();
  return host;
}

bool SharedLibrary::HostSlot::put(HostPointer& host) {
  HostedLibrary* none = nullptr;
  if (!host_.compare_exchange_strong(none, host.get())) return false;
  std::ignore = host.release();
  return true;
}

// ---- The cycle's thread ----

// A crowded host still serves the turbines that need no further pages, until there is another.
HostedLibrary* SharedLibrary::common() {
  if (common_ && (common_->is_lost() ||
                  (common_->is_crowded() && standbys_[0].is_full() && standbys_[1].is_full()))) {
    discard(common_);
  }
  if (!common_) common_ = take_standby_of(1);
  return common_ && !common_->is_lost() ? common_.get() : nullptr;
}

HostPointer SharedLibrary::take_standby() { return take_standby_of(2); }

// The second thread empties `discarded_` before each start, so one that has died finds room there.
HostPointer SharedLibrary::take_standby_of(std::ptrdiff_t least_ready) {
  if (std::ranges::count_if(standbys_, &HostSlot::is_full) < least_ready ||
      std::ranges::all_of(discarded_, &HostSlot::is_full)) {
    return nullptr;
  }
  HostPointer host = standbys_[0].take();
  if (!host) host = standbys_[1].take();
  if (host && host->has_ended()) discard(host);
  wake_.post();
  return host;
}

void SharedLibrary::discard(HostPointer& host) {
  for (HostSlot& slot : discarded_) {
    if (slot.put(host)) break;
  }
  wake_.post();
}

// ---- The second thread ----

void SharedLibrary::keep_standbys() {
  while (!is_closing_) {
    for (HostSlot& slot : standbys_) {
      for (HostSlot& each : discarded_) each.take();
      try {
        if (slot.is_full() || is_closing_) continue;
        HostPointer host = start_host();
        slot.put(host);
        has_failed_ = false;
      } catch (const std::exception&) {
        has_failed_ = true;  // a turbine that needs one is lost, and its keeper then says why
      }
    }
    const TrueTime due = os::true_now() + poll_period;
    wake_.wait_until(due);
    if (os::true_now() < due) continue;
    for (HostSlot& slot : standbys_) {
      if (HostPointer host = slot.take(); host && !host->has_ended()) slot.put(host);
    }
  }
}

// ---- GroupLibraries ----

StartingLibrary GroupLibraries::library_for(Hash fingerprint, const HostOptions& options) {
  KnownLibrary& known = known_[{fingerprint, options.type}];
  if (const auto started = known.started.lock(); started && !started->has_failed()) {
    std::promise<std::shared_ptr<SharedLibrary>> ready;
    ready.set_value(started);
    return ready.get_future();
  }
  if (!known.starting.valid()) {
    known.starting = std::async(std::launch::async, [this, fingerprint, options] {
      return std::make_shared<SharedLibrary>(server_, fingerprint, options, turbines_);
    });
  }
  return known.starting;
}

bool GroupLibraries::finish_starts() {
  bool goes_on = false;
  for (auto& [law, known] : known_) {
    if (!known.starting.valid()) continue;
    if (!is_ready(known.starting)) {
      goes_on = true;
      continue;
    }
    try {
      known.started = std::exchange(known.starting, {}).get();
    } catch (const std::exception&) {
      known.started.reset();  // each turbine that asked for it is told why
    }
  }
  return goes_on;
}

}  // namespace tidal::law
