// Makes one turbine's recordings, and answers gateways' questions about them.
//
// Only the turbine sees all of a stop, which may be a loss of its replicas, so it keeps its last
// minute on a tape. At a latched stop or a trigger it files what the tape has, and files that again
// once the 30 s after it have passed.
//
// The cycle's thread only uses the tap, whose queues have no locks. A second thread calls
// `collect`, and never waits for the disk. A third calls `answer`, and may.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>

#include "core/actuator/recorder_tap.hpp"
#include "recording/recording_folder.hpp"
#include "recording/tape.hpp"

namespace tidal::recording {

class TurbineRecorder final : public RecorderTap {
 public:
  static constexpr Duration collecting_period = 250ms;
  static constexpr Duration answering_period = 50ms;

  TurbineRecorder(TurbineId turbine, const TurbineType& type, Duration cycle_length);

  void add(const BlackBoxEntry& entry, const SignalValues* signals) override;
  void ask(const Relayed<RecordingWanted>& question) override { questions_.push(question); }
  bool take(Relayed<RecordingPart>& answer) override { return answers_.pop(answer); }

  void collect(RecordingFolder& folder, TrueTime now);
  void answer(RecordingFolder& folder, TrueTime now);
  // After the turbine's last cycle. What is under way is filed as far as it goes.
  void finish(RecordingFolder& folder, TrueTime now);

 private:
  struct OpenRecording {
    RecordingKind kind = RecordingKind::stop;
    Cycle first;
    Cycle last;
    TrueTime deadline;  // in case the turbine opens no more cycles
  };

  // The parts that one gateway has asked for, and that have yet to be sent.
  struct Upload {
    Relayed<RecordingWanted> question;
    std::shared_ptr<const Buffer> file;
    TrueTime asked_at;
  };

  // The caller of these four holds the mutex.
  void wind_tape(RecordingFolder& folder, TrueTime now);
  void begin(Cycle cycle, RecordingKind kind, RecordingFolder& folder, TrueTime now);
  void close_if(RecordingFolder& folder, const auto& is_over);
  [[nodiscard]] RecordingPart trace(const RecordingWanted& wanted) const;

  std::optional<RecordingPart> reply_to(const Relayed<RecordingWanted>& question,
                                        RecordingFolder& folder, TrueTime now);
  void send_parts(Upload& upload);

  TurbineId turbine_;
  TypeTag type_;
  bool has_signals_;
  Duration cycle_length_;
  boost::lockfree::spsc_queue<BlackBoxEntry> entries_;
  boost::lockfree::spsc_queue<SignalValues> signals_;  // one for each entry, or none
  boost::lockfree::spsc_queue<Relayed<RecordingWanted>> questions_;
  boost::lockfree::spsc_queue<Relayed<RecordingPart>> answers_;
  std::array<Upload, limits::gateways> uploads_;

  std::mutex mutex_;  // guards all below, and the reading of `entries_` and `signals_`
  Tape tape_;
  std::map<Cycle, OpenRecording> open_;
  Cycle last_stop_;
};

}  // namespace tidal::recording
