// What a library asked for in one call, read from its records as OpenFAST reads them.
#pragma once

#include "core/law/discon.hpp"

namespace tidal {

struct DisconAnswer {
  DisconOutcome outcome;  // the rest is meaningless unless the call worked
  DisconDemand demand;
  bool is_contactor_open = false;
  std::string_view stop;  // for people; empty unless it asks for the brake or a safety system

  [[nodiscard]] bool has_failed() const {
    return outcome.fault != LawFault::none || outcome.lost || outcome.is_put_aside;
  }
};

DisconAnswer ask(Discon& library, const DisconMoment& now);

}  // namespace tidal
