#include "lab/sim/export_oracle.hpp"

namespace tidal::lab::sim {
namespace {

using gateway::HttpStatus;

constexpr std::int64_t no_limit = INT64_MAX;
constexpr Duration order_lifetime = 2s;  // a gateway refuses one that has waited longer
// For the ledgers to meet, and then for two tries at writing a share.
constexpr Duration settling_time = 5s;

}  // namespace

std::string ledger_text_of_limit(std::int64_t limit_w) {
  return fmt::format("\"limit_w\":{},", limit_w == no_limit ? "null" : std::to_string(limit_w));
}

void ExportOracle::on_order(RequestId call, std::optional<std::int64_t> limit_w) {
  orders_[call] = {limit_w.value_or(no_limit), history_.now(), history_.now() + order_lifetime};
}

void ExportOracle::on_answer(RequestId call, HttpStatus status, bool is_saved) {
  if (status == HttpStatus::conflict || status == HttpStatus::service_unavailable) {
    orders_.erase(call);
    return;
  }
  GivenLimit& order = orders_.at(call);
  order.taken_by = std::min(order.taken_by, history_.now());
  order.is_saved = is_saved;
  if (is_saved && (last_saved_ == nullptr || order.sent > last_saved_->sent)) last_saved_ = &order;
}

void ExportOracle::judge(const GatewayProcess& process) {
  if (orders_.empty() || !process.is_running()) return;
  const auto gateway = static_cast<GatewayIndex>(process.instance().node.unit);
  const gateway::ExportStatus status = process.export_status();
  const bool is_known = status.state != gateway::ExportState::unknown;
  if (is_known && last_saved_ != nullptr) judge_shown(gateway, status);
  if (!has_settled()) return;
  history_.expect((is_known && status.is_in_force()) || has_lost_an_order(), PromiseId::p3, 0,
                  "the export limit came into force", [&] {
                    return fmt::format("the export limit stays {} at gateway {}",
                                       is_known ? "out of force" : "unknown", gateway);
                  });
}

void ExportOracle::judge_shown(GatewayIndex gateway, const gateway::ExportStatus& status) {
  const GivenLimit& last = *last_saved_;
  const std::int64_t shown_w = status.limit_w.value_or(no_limit);
  bool may_be_latest = false;
  bool is_low_enough = false;
  bool was_saved = false;
  for (const auto& [call, order] : orders_) {
    was_saved |= order.limit_w == shown_w && order.is_saved;
    if (order.taken_by < last.sent) continue;
    may_be_latest |= shown_w == order.limit_w;
    is_low_enough |= shown_w <= order.limit_w;
  }
  // Each order names the one at the units, so only a loss can hide that a saved one came first.
  const bool is_right =
      may_be_latest || (is_low_enough && !status.conflicting_limits_w.empty() &&
                        (!was_saved || may_have_gone_back() || has_lost_an_order()));
  const auto describe = [&] {
    return fmt::format(
        "gateway {} shows the export limit as {}, though it has the order of {:.3f} s", gateway,
        status.limit_w ? fmt::format("{} W", shown_w) : "off", in_s(last.sent.time_since_epoch()));
  };
  history_.expect(is_right || !is_on_disk(last, gateway), PromiseId::p3, 0,
                  "the export limit was shown", describe);
}

bool ExportOracle::has_settled() const {
  Duration sound_for = history_.linked_for();
  for (const auto& [call, order] : orders_) {
    sound_for = std::min(sound_for, history_.now() - order.sent);
  }
  for (TurbineId turbine = 0; turbine < history_.turbines(); ++turbine) {
    for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
      sound_for = std::min(sound_for, history_.witnessed_for(gateway, turbine));
    }
  }
  return sound_for >= settling_time;
}

bool ExportOracle::is_on_disk(const GivenLimit& order, GatewayIndex gateway) const {
  const std::string ledger = history_.program(gateway).folder().ledger_bytes();
  return ledger.find(ledger_text_of_limit(order.limit_w)) != std::string::npos;
}

bool ExportOracle::has_lost_an_order() const {
  return std::ranges::any_of(orders_, [&](const auto& each) {
    for (GatewayIndex gateway = 0; gateway < history_.gateways(); ++gateway) {
      if (is_on_disk(each.second, gateway)) return false;
    }
    return true;
  });
}

bool ExportOracle::may_have_gone_back() const {
  for (TurbineId turbine = 0; turbine < history_.turbines(); ++turbine) {
    if (history_.unit(turbine).may_have_gone_back()) return true;
  }
  return false;
}

}  // namespace tidal::lab::sim
