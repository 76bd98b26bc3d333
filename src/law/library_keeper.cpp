#include "law/library_keeper.hpp"

#include <algorithm>

#include "core/base/working_set.hpp"

namespace tidal::law {
namespace {

constexpr Duration poll_period = 1s;
constexpr Duration poll_period_while_starting = 2ms;
// A law that is copied in by hand may be completed without a change to the folder's time.
constexpr Duration reading_period = 30s;
constexpr Duration retry_period = 5s;
// Long enough for a switch to be decided, and for a replay from before it.
constexpr int wakes_to_retire = 1'000;
constexpr int wakes_to_retire_if_removed = 10;

}  // namespace

// ---- The cycle's thread ----

bool OnDemandLaw::prepare() {
  unwanted_wakes_ = 0;
  const LibraryStage stage = stage_;
  if (stage == LibraryStage::idle) {
    stage_ = LibraryStage::wanted;
    *needs_update_ = true;
    wake_->post();
  }
  if (stage != LibraryStage::ready || started_->type != type_) return false;
  // A replica calls this shortly before its step, which would find all of these cold.
  prefetch_lines(started_->library.state());
  prefetch_lines(started_->law.memory());
  return true;
}

LawStep OnDemandLaw::step(const LawInput& input) {
  if (law_ == nullptr) return {.lost = true};
  const LawStep result = law_->step(input);
  if (!result.cause.empty() && !has_cause_) {
    cause_[result.cause.copy(cause_.data(), cause_.size() - 1)] = '\0';
    has_cause_ = true;
    wake_->post();
  }
  return result;
}

Hash OnDemandLaw::digest() const { return law_ != nullptr ? law_->digest() : Hash{}; }

Bytes OnDemandLaw::checkpoint(std::span<std::byte> room) const {
  return law_ != nullptr ? law_->checkpoint(room) : Bytes{};
}

bool OnDemandLaw::restore(Bytes checkpoint) {
  if (!prepare() || !started_->law.restore(checkpoint)) return false;
  law_ = &started_->law;
  return true;
}

void OnDemandLaw::reset() {
  if (!prepare()) return;
  law_ = &started_->law;
  law_->reset();
}

void OnDemandLaw::interrupt() {
  if (law_ != nullptr) law_->interrupt();
}

std::span<std::byte> OnDemandLaw::memory() {
  return law_ != nullptr ? law_->memory() : std::span<std::byte>{};
}

bool LibraryKeeper::update() {
  const bool has_changed = needs_update_ && take_news();
  for (OnDemandLaw* place : in_use_) place->between_wakes();
  return has_changed;
}

// Returns whether the fingerprints have changed.
bool LibraryKeeper::take_news() {
  needs_update_ = false;
  in_use_.clear();
  bool has_changed = false;
  for (std::size_t index = 0; OnDemandLaw & place : places_) {
    const Hash offered = place.offered_;
    if (std::exchange(hosted_[index++].fingerprint, offered) != offered) {
      place.taken_ = offered;
      has_changed = true;
    }
    if (place.stage_ != OnDemandLaw::LibraryStage::idle) in_use_.push_back(&place);
  }
  return has_changed;
}

void OnDemandLaw::between_wakes() {
  if (stage_ != LibraryStage::ready) return;
  started_->library.settle();
  const int most_wakes = is_removed_ ? wakes_to_retire_if_removed : wakes_to_retire;
  if (++unwanted_wakes_ > most_wakes || has_died_ || started_->library.is_lost() ||
      started_->type != type_) {
    law_ = nullptr;
    stage_ = LibraryStage::retired;
    wake_->post();
  }
}

void LibraryKeeper::follow(const NodeConfig& unit) {
  if (unit.type == options_.type) return;
  for (OnDemandLaw& place : places_) {
    place.type_ = unit.type;
    place.law_ = nullptr;
  }
  const std::scoped_lock lock{mutex_};
  options_.ratings = unit.ratings;
  options_.signals = unit.signals;
  options_.type = unit.type;
}

// ---- The second thread ----

LibraryKeeper::LibraryKeeper(std::filesystem::path folder, GroupKeeper& group, HostOptions options,
                             std::string owner)
    : folder_(std::move(folder)),
      group_(&group),
      options_(std::move(options)),
      owner_(std::move(owner)),
      places_(limits::laws - linked_laws().size()) {
  for (OnDemandLaw& place : places_) {
    place.type_ = options_.type;
    place.wake_ = &group.wake_;
    place.needs_update_ = &needs_update_;
    hosted_.push_back({Hash{}, &place, largest_checkpoint_bytes});
  }
  if (folder_.empty()) return;
  read_folder();
  update();
  group.add(*this);
}

GroupKeeper::~GroupKeeper() {
  is_closing_ = true;
  wake_.post();
  if (thread_.joinable()) thread_.join();
}

void GroupKeeper::add(LibraryKeeper& keeper) {
  const std::scoped_lock lock{mutex_};
  keepers_.push_back(&keeper);
  if (!thread_.joinable()) thread_ = std::thread{[this] { serve(); }};
}

void GroupKeeper::remove(LibraryKeeper& keeper) {
  const std::scoped_lock lock{mutex_};
  std::erase(keepers_, &keeper);
}

void GroupKeeper::serve() {
  while (!is_closing_) {
    std::unique_lock lock{mutex_};
    bool is_starting = false;
    for (LibraryKeeper* keeper : keepers_) is_starting |= keeper->tend();
    is_starting |= libraries_.finish_starts();
    lock.unlock();
    wake_.wait_until(os::true_now() + (is_starting ? poll_period_while_starting : poll_period));
  }
}

// Returns whether it waits for a library to start.
bool LibraryKeeper::tend() {
  read_folder();
  for (OnDemandLaw& place : places_) tend(place);
  return std::ranges::any_of(places_, [](const auto& place) { return place.starting_.valid(); });
}

// A library that is running stays, even if its files are gone.
void LibraryKeeper::read_folder() {
  std::error_code absent;
  const auto changed = last_write_time(folder_, absent);
  const TrueTime now = os::true_now();
  if (std::exchange(folder_changed_, changed) == changed && now < next_reading_) return;
  next_reading_ = now + reading_period;

  std::vector<InstalledLibrary> unplaced = installed_libraries(folder_);
  const auto take = [&](Hash law) {
    return std::erase_if(unplaced, [&](const auto& each) { return each.fingerprint == law; }) > 0;
  };
  for (OnDemandLaw& place : places_) {
    place.retry_at_ = now;
    if (!place.installed_) continue;
    const Hash law = place.installed_->fingerprint;
    const auto found = std::ranges::find(unplaced, law, &InstalledLibrary::fingerprint);
    if (found != unplaced.end()) place.installed_ = *found;  // it may have a new name
    place.is_removed_ = !take(law);
    if (!place.is_removed_ || place.started_) continue;
    place.installed_.reset();
    place.starting_ = {};
    place.failure_.clear();
    place.offered_ = Hash{};
  }
  for (OnDemandLaw& place : places_) {
    if (unplaced.empty() || place.installed_ || place.taken_ != Hash{}) continue;
    place.offered_ = place.installed_.emplace(unplaced.front()).fingerprint;
    place.is_removed_ = !take(place.offered_);
  }
  if (!unplaced.empty()) next_reading_ = now;
  needs_update_ = true;
}

void LibraryKeeper::tend(OnDemandLaw& place) {
  using enum OnDemandLaw::LibraryStage;
  if (place.has_cause_ && place.installed_) {
    os::warn(owner_ + ": the law " + place.installed_->name + " failed: " + place.cause_.data());
    place.has_cause_ = false;
  }
  switch (place.stage_) {
    case idle:
      if (place.failure_.empty() || os::true_now() < place.retry_at_) return;
      if (try_to_start(place)) place.started_.reset();
      return;
    case wanted:
      if (place.offered_ != Hash{} && !try_to_start(place)) return;
      place.has_died_ = false;
      place.stage_ = place.started_ ? ready : idle;
      return;
    case ready: place.has_died_ = place.started_->library.has_ended(); return;
    case retired:
      if (place.is_removed_) next_reading_ = {};
      place.started_.reset();
      place.stage_ = idle;
      needs_update_ = true;
  }
}

// Returns whether the attempt is over. The library is then offered or withdrawn, by how that went.
bool LibraryKeeper::try_to_start(OnDemandLaw& place) {
  if (!place.installed_) return true;
  std::unique_lock lock{mutex_};
  const HostOptions options = options_;
  lock.unlock();
  try {
    if (!place.starting_.valid()) {
      place.starting_ = group_->libraries_.library_for(place.installed_->fingerprint, options);
      place.starting_for_ = options.type;
    }
    if (!is_ready(place.starting_)) return false;
    place.started_ = std::make_unique<OnDemandLaw::StartedLibrary>(
        place.starting_.get(), options.cycle, place.starting_for_);
    place.failure_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(place.failure_, error.what()) != error.what()) {
      os::warn(owner_ + ": the law " + place.installed_->name + " cannot start: " + error.what());
    }
    place.retry_at_ = os::true_now() + retry_period;
  }
  place.starting_ = {};
  place.offered_ = place.started_ ? place.installed_->fingerprint : Hash{};
  needs_update_ = true;
  return true;
}

}  // namespace tidal::law
