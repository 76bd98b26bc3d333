// The routes that break a demo array on purpose, for people who want to watch it cope.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/link/array_view.hpp"
#include "os/demo_mailbox.hpp"

namespace tidal::gateway {

class DemoRoutes {
 public:
  // `demo` is null on a site, where there is then no way to ask for a fault.
  DemoRoutes(Router& router, const ArrayView& array, const ArrayConfig& config,
             const os::DemoMailbox* demo);

 private:
  void get_demo(const Call& call) const;
  void post_fault(const Call& call) const;
  [[nodiscard]] os::DemoFault parse_fault(std::string_view body) const;
  [[nodiscard]] ReplicaIndex leader_of(TurbineId turbine, LocalTime now) const;

  const ArrayView& array_;
  const ArrayConfig& config_;
  const os::DemoMailbox* demo_;
};

}  // namespace tidal::gateway
