// The routes by which engineers take hosts out of service, and see what runs on them.
#pragma once

#include "gateway/core/gateway.hpp"
#include "gateway/http/router.hpp"
#include "gateway/storage/loop.hpp"

namespace tidal::gateway {

class HostRoutes {
 public:
  HostRoutes(Router& router, Gateway& gateway, Loop& loop, const Schedule& schedule,
             std::uint16_t index);

  // Answers the calls that the core has finished.
  void answer_finished();

 private:
  void get_hosts(const Call& call);
  void post(bool draining, const Call& call);

  Gateway& gateway_;
  Loop& loop_;
  const Schedule& schedule_;
  std::uint16_t index_;
  std::map<DrainTicket, std::function<void(const DrainResult&)>> waiting_;
};

}  // namespace tidal::gateway
