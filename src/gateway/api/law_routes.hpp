// The routes by which engineers see which control law each turbine runs, and switch it.
#pragma once

#include "gateway/api/reconfiguration_calls.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class LawRoutes {
 public:
  LawRoutes(Router& router, ReconfigurationCalls& calls, const ArrayView& array,
            const Watch& watch);

 private:
  void get_laws(const Call& call) const;
  [[nodiscard]] ReconfigurationCalls::Order read_switch(const Call& call) const;

  const ArrayView& array_;
  const Watch& watch_;
};

}  // namespace tidal::gateway
