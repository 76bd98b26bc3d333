// The two ordinary threads that serve a plant's recorders (recording/turbine_recorder.hpp). They
// are apart from the thread that saves latches and locks, so that they never delay it.
#pragma once

#include <thread>

#include "os/shell/hosted_turbine.hpp"

namespace tidal::os {

class RecorderThreads {
 public:
  // The turbines must outlive it.
  RecorderThreads(const std::filesystem::path& data_folder,
                  std::span<const std::unique_ptr<HostedTurbine>> turbines);
  RecorderThreads(const RecorderThreads&) = delete;
  RecorderThreads& operator=(const RecorderThreads&) = delete;
  ~RecorderThreads();  // files what is under way, and saves for a few seconds at most

 private:
  void collect();
  void answer_and_save();
  void save_until(TrueTime deadline);

  std::span<const std::unique_ptr<HostedTurbine>> turbines_;
  recording::RecordingFolder folder_;
  // As last collected from. A turbine whose type changes gets another.
  std::vector<std::shared_ptr<recording::TurbineRecorder>> recorders_;
  std::jthread collecting_;
  std::jthread answering_;
};

}  // namespace tidal::os
