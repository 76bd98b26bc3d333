// Keeps history and answers from it, on a thread of its own: a slow, full or broken disk costs
// history, and nothing else.
#pragma once

#include "gateway/history/history.hpp"
#include "gateway/http/router.hpp"
#include "gateway/storage/worker.hpp"

namespace tidal::gateway {

class HistoryRoutes {
 public:
  HistoryRoutes(Router& router, Loop& loop, const ArrayView& array,
                const std::filesystem::path& folder);

  void record(Chapter chapter);
  [[nodiscard]] bool is_failing() const { return is_failing_; }

 private:
  void get_history(const Call& call);
  void get_stops(const Call& call);
  void get_stop(const Call& call);
  void get_time(const Call& call);

  [[nodiscard]] Calendar calendar() const { return array_.calendar(loop_.now(), loop_.utc()); }
  void answer(const Call& call, std::function<HttpResponse()> read);

  Loop& loop_;
  const ArrayView& array_;
  bool is_failing_ = false;
  History history_;
  Worker worker_;
};

}  // namespace tidal::gateway
