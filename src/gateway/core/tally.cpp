#include "gateway/core/tally.hpp"

#include <algorithm>

namespace tidal::gateway {

bool Tally::awaits(ReplicaIndex index) const {
  const std::optional<Answer>& answer = answers_[index];
  return !answer || answer->outcome != Outcome::on_disk;
}

bool Tally::is_final() const {
  return result().outcome != RequestOutcome::unknown || said(Outcome::disk_failed) >= 2 ||
         said(Outcome::unchecked) >= 2 || said(Outcome::forgotten) == replicas_per_unit;
}

TurbineResult Tally::result() const {
  if (const Answer* saved = on_two_disks()) {
    TurbineResult result{
        .outcome = RequestOutcome::saved, .revision = saved->revision, .start = saved->start};
    for (const std::optional<Answer>& answer : answers_) {
      if (answer && answer->before && answer->start == saved->start) result.before = answer->before;
    }
    return result;
  }
  // A unit that formed again may have dropped a revision that was already in force, so a word that
  // it was decided outweighs a word that it expired.
  if (said(Outcome::disk_failed) > 0) return {.reason = Reason::disk_failed};
  if (said(Outcome::on_disk) > 0) return {.reason = Reason::one_disk};
  if (said(Outcome::unchecked) > 0) return {.reason = Reason::key_unchecked};
  if (said(Outcome::conflict) >= 2) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::conflict, .current = newest()};
  }
  if (said(Outcome::stopped_since) > 0) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::stopped_since};
  }
  if (said(Outcome::expired) > 0) {
    return {.outcome = RequestOutcome::refused, .reason = Reason::expired};
  }
  return {.reason = said(Outcome::forgotten) > 0 ? Reason::forgotten : Reason::no_answer};
}

const Answer* Tally::on_two_disks() const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<Answer>& one = answers_[index];
    const std::optional<Answer>& next = answers_[(index + 1) % replicas_per_unit];
    if (one && next && one->outcome == Outcome::on_disk && next->outcome == Outcome::on_disk &&
        one->revision == next->revision && one->start == next->start) {
      return &*one;
    }
  }
  return nullptr;
}

VersionedSetpoints Tally::newest() const {
  VersionedSetpoints newest;
  for (const std::optional<Answer>& answer : answers_) {
    if (answer && answer->newest.version > newest.version) newest = answer->newest;
  }
  return newest;
}

int Tally::said(Outcome outcome) const {
  return static_cast<int>(std::ranges::count_if(
      answers_, [&](const auto& answer) { return answer && answer->outcome == outcome; }));
}

}  // namespace tidal::gateway
