// Some answers describe every turbine, and take the loop milliseconds to make. The loop also serves
// stops, so these reads get at most a fifth of its time, however many callers ask: after making one
// answer, it makes no other for four times as long. Callers who ask meanwhile wait, and all who
// want the same answer then share one. Each answer is made after its callers asked, so it shows
// all that had been acknowledged by then.
#pragma once

#include <deque>

#include "gateway/http/event_loop.hpp"
#include "gateway/http/messages.hpp"

namespace tidal::gateway {

class SharedReads {
 public:
  using MakeAnswer = std::function<HttpResponse(LocalTime now)>;

  explicit SharedReads(const EventLoop& loop) : loop_(loop) {}

  // Calls with the same `subject` must want the same answer. `make` refuses nobody.
  void answer(std::string_view subject, Respond respond, MakeAnswer make);

  // Makes at most one answer, for those who have waited longest.
  void advance();

 private:
  struct AwaitedAnswer {
    std::string subject;
    MakeAnswer make;
    std::vector<Respond> callers;
  };

  const EventLoop& loop_;
  std::deque<AwaitedAnswer> awaited_;
  LocalTime rests_until_ = LocalTime::min();
};

}  // namespace tidal::gateway
