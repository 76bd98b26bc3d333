// Judges the export limit that each gateway shows. Once its disk has the last order that was
// answered as saved, it shows `unknown`, or else:
//
//  - no higher limit, unless a person may have set one as high since;
//  - no limit that was saved before that one, unless lost disks can have hidden which came first,
//    and it shows the conflict.
//
// Once the site has been sound for a while, each gateway shows a limit that is in force. Only an
// order that every ledger has lost excuses that.
#pragma once

#include "lab/sim/true_history.hpp"

namespace tidal::lab::sim {

// By which an order is found in the bytes of a ledger.
std::string ledger_text_of_limit(std::int64_t limit_w);

class ExportOracle {
 public:
  explicit ExportOracle(TrueHistory& history) : history_(history) {}

  void on_order(RequestId call, std::optional<std::int64_t> limit_w);
  void on_answer(RequestId call, gateway::HttpStatus status, bool is_saved);
  void judge(const GatewayProcess& process);

 private:
  struct GivenLimit {
    std::int64_t limit_w = 0;
    TrueTime sent;
    TrueTime taken_by;  // if at all
    bool is_saved = false;
  };

  void judge_shown(GatewayIndex gateway, const gateway::ExportStatus& status);
  [[nodiscard]] bool has_settled() const;
  [[nodiscard]] bool is_on_disk(const GivenLimit& order, GatewayIndex gateway) const;
  [[nodiscard]] bool has_lost_an_order() const;
  [[nodiscard]] bool may_have_gone_back() const;

  TrueHistory& history_;
  std::map<RequestId, GivenLimit> orders_;  // but for those that were refused
  const GivenLimit* last_saved_ = nullptr;
};

}  // namespace tidal::lab::sim
