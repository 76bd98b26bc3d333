#include "os/shell/recorder_threads.hpp"

#include "os/shell/repeating_thread.hpp"

namespace tidal::os {
namespace {

using recording::TurbineRecorder;

constexpr Duration longest_last_save = 3s;

}  // namespace

RecorderThreads::RecorderThreads(const std::filesystem::path& data_folder,
                                 std::span<const std::unique_ptr<HostedTurbine>> turbines)
    : turbines_(turbines),
      folder_(data_folder / "recorder"),
      recorders_(turbines.size()),
      collecting_(repeating_thread(TurbineRecorder::collecting_period, [this] { collect(); })),
      answering_(
          repeating_thread(TurbineRecorder::answering_period, [this] { answer_and_save(); })) {}

RecorderThreads::~RecorderThreads() {
  collecting_ = {};
  answering_ = {};
  collect();
  for (const auto& recorder : recorders_) {
    if (recorder) recorder->finish(folder_, true_now());
  }
  save_until(true_now() + longest_last_save);
}

void RecorderThreads::collect() {
  const TrueTime now = true_now();
  for (std::size_t index = 0; index < turbines_.size(); ++index) {
    const auto recorder = turbines_[index]->recorder();
    const auto before = std::exchange(recorders_[index], recorder);
    if (before && before != recorder) before->finish(folder_, now);
    if (recorder) recorder->collect(folder_, now);
  }
}

void RecorderThreads::answer_and_save() {
  const TrueTime now = true_now();
  for (const auto& turbine : turbines_) {
    if (const auto recorder = turbine->recorder()) recorder->answer(folder_, now);
  }
  save_until(true_now() + TurbineRecorder::answering_period);
}

void RecorderThreads::save_until(TrueTime deadline) {
  while (folder_.save_one() && true_now() < deadline) continue;
}

}  // namespace tidal::os
