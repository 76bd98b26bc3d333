#include "site/supervisor/recorder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "core/base/overloaded.hpp"
#include "os/clocks.hpp"

namespace tidal {
namespace {

constexpr Duration drain_period = 100ms;
constexpr Duration starting_drain_period = 5ms;  // a drill counts time from the first commands

// Longer than Prometheus's scrape interval, so that no loss goes unseen.
constexpr Duration loss_shown_for = 20s;

static_assert(limits::units_per_group * RecordCollector::backlog_bytes <= largest_chunk_bytes / 4,
              "a chunk must have room for a whole backlog beside what it already holds");

bool shows_service(const Record& record) {
  return std::visit(
      Overloaded{[](const CommandRecord& judged) { return judged.verdict == Verdict::accepted; },
                 [](const SampleRecord& sampled) { return sampled.latched_stop != Cycle{}; },
                 [](const auto&) { return false; }},
      record);
}

}  // namespace

Recorder::Recorder(const std::vector<NodeId>& nodes, const std::filesystem::path& run,
                   std::string name, std::optional<std::uint64_t> cap_bytes,
                   std::vector<os::Core> cores, IfUnwritable if_unwritable)
    : writer_(run, std::move(name), cap_bytes, if_unwritable),
      collector_(cores, starting_drain_period) {
  (void)std::signal(SIGXFSZ, SIG_IGN);  // treat a limit on file size like a full disk
  for (const NodeId node : nodes) {
    if (node.is_turbine()) uncommanded_.insert(node);
  }
  thread_ = std::jthread{[this, on = std::move(cores)](const std::stop_token& stop) {
    os::pin_to(on);
    const RecordCollector::TakeRecords take = std::bind_front(&Recorder::append, this);
    while (!stop.stop_requested()) {
      collector_.await_batches();
      collector_.take_batches(take);
      flush();
    }
    collector_.stop_and_take_rest(take);
    flush();
  }};
}

std::optional<TrueTime> Recorder::all_commanded_at() const {
  return all_commanded_ ? std::optional{last_first_command_} : std::nullopt;
}

void Recorder::append(Bytes records) {
  if (!uncommanded_.empty()) look_for_commands(records);
  writer_.append_encoded(records);
}

void Recorder::flush() {
  writer_.note_overrun(dropped() - writer_.lost().overrun);
  writer_.flush();
  all_commanded_ = uncommanded_.empty();
  if (all_commanded_) collector_.set_period(drain_period);
  report_losses();
}

void Recorder::report_losses() {
  const LostEntries lost = writer_.lost();
  const bool was_losing = last_loss_.has_value();
  if (std::exchange(lost_seen_, lost.total()) != lost.total()) last_loss_ = os::true_now();
  if (last_loss_ && os::true_now() > *last_loss_ + loss_shown_for) last_loss_.reset();
  if (last_loss_.has_value() == was_losing) return;

  collector_.set_losing(!was_losing);
  os::warn(was_losing
               ? fmt::format("records are kept again; {} were lost in all", lost.total())
               : "records are being lost, as their disk is full, failing or slow; control goes on");
}

[[gnu::flatten]] void Recorder::look_for_commands(Bytes records) {
  Decoder decoder{records};
  for (Entry entry; decoder.get(entry);) {
    const bool is_commanded =
        awaits_service_ ? first_service_.observe(entry) != FirstService::FirstFate::nothing
                        : shows_service(entry.record);
    if (is_commanded && uncommanded_.erase(entry.node) > 0) {
      last_first_command_ = std::max(last_first_command_, entry.at);
    }
  }
}

}  // namespace tidal
