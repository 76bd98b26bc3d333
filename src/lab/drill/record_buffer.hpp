// The drill's own records, of faults and requests. Real-time threads add some of them, so they are
// buffered until an ordinary thread writes them to disk.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "record/record_writer.hpp"

namespace tidal::lab {

class RecordBuffer {
 public:
  explicit RecordBuffer(const std::filesystem::path& run) : writer_(run, "drill") {}
  RecordBuffer(const RecordBuffer&) = delete;
  RecordBuffer& operator=(const RecordBuffer&) = delete;
  ~RecordBuffer() { flush(); }

  // From any thread.
  void add(const Entry& entry) {
    const std::scoped_lock lock{mutex_};
    waiting_.push_back(entry);
  }

  // From one thread only.
  void flush() {
    for (const Entry& entry : take_waiting()) writer_.append(entry);
    writer_.flush();
  }

 private:
  std::vector<Entry> take_waiting() {
    const std::scoped_lock lock{mutex_};
    return std::exchange(waiting_, {});
  }

  RecordWriter writer_;
  std::mutex mutex_;
  std::vector<Entry> waiting_;
};

}  // namespace tidal::lab
