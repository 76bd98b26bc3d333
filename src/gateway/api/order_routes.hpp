// The routes that change what turbines do.
#pragma once

#include "gateway/api/metrics.hpp"
#include "gateway/api/router.hpp"
#include "gateway/core/gateway.hpp"

namespace tidal::gateway {

class OrderRoutes {
 public:
  OrderRoutes(Router& router, Gateway& gateway);

  // Answers the calls whose submissions the core has finished.
  void answer_finished();

  [[nodiscard]] const OutcomeCounts& outcomes() const { return outcomes_; }

 private:
  void post_setpoints(const Call& call);
  void post_curtail(const Call& call);
  void post_restart(const Call& call);
  void get_parameters(const Call& call);
  void post_parameters(const Call& call);
  void post_reform(const Call& call);
  void submit(Submission submission, const Call& call);

  Gateway& gateway_;
  std::map<Ticket, Respond> waiting_;
  OutcomeCounts outcomes_{};
};

}  // namespace tidal::gateway
