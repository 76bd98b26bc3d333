#include "os/shell/hosted_group.hpp"

#include "os/this_build.hpp"

namespace tidal::os {
namespace {

// A retired group is still visited, so that a thread with no others notices termination.
constexpr Duration idle_period = 100ms;

}  // namespace

HostedGroup::RetainingStation::RetainingStation(HostedGroup& group, const NodeConfig& config,
                                                const StationStart& start,
                                                std::span<StationUnit* const> units)
    : Station(config, start, units), group_(group) {}

Wake HostedGroup::RetainingStation::advance(LocalTime now) {
  const Wake wake = Station::advance(now);
  for (HostedTurbine* turbine : group_.turbines_) turbine->retain_proof();
  return wake;
}

HostedGroup::HostedGroup(const NodeArgs& node, const ChildContext& context)
    : id_(node.self().node), shell_(node, context.ring(node.records), context) {}

void HostedGroup::add(TurbineSlot& slot) {
  slot.start();
  slots_.push_back(&slot);
  turbines_.reserve(slots_.capacity());
  if (slot.present() != nullptr) turbines_.push_back(slot.present());
}

void HostedGroup::start(const NodeArgs& node, Port& port) {
  port_ = &port;
  std::vector<StationUnit*> units;
  units.reserve(turbines_.size());
  for (HostedTurbine* turbine : turbines_) units.push_back(turbine->unit());
  station_.emplace(*this, node.units.front(),
                   StationStart{.incarnation = shell_.first_incarnation(),
                                .now = shell_.now(),
                                .sync = node.sync,
                                .formats = these_formats(shell_.controls())},
                   units);
}

// The clock does not start before some turbine is ready, because no controller would answer it.
void HostedGroup::prepare() {
  turbines_.clear();
  for (TurbineSlot* slot : slots_) {
    if (slot->follow(*station_)) shell_.relink_again();
    if (slot->present() != nullptr) turbines_.push_back(slot->present());
  }
  bool any_is_ready = false;
  for (HostedTurbine* turbine : turbines_) any_is_ready |= turbine->prepare();
  shell_.prepare(*station_);
  is_running_ = any_is_ready && !shell_.is_retired();
}

bool HostedGroup::deliver(const ReceivedDatagram& datagram, NetworkIndex network) {
  return is_running_ && shell_.deliver(*station_, datagram, network);
}

void HostedGroup::wake() {
  if (!is_running_) {
    due_ = true_now() + idle_period;
    return;
  }
  due_ = shell_.advance(*station_).at;
  shell_.transmit(*station_, [this](const Datagram& each) { shell_.send(*port_, each); });
  has_woken_ = true;
}

bool HostedGroup::hand_over() {
  if (!std::exchange(has_woken_, false)) return false;
  bool must_save = false;
  for (HostedTurbine* turbine : turbines_) must_save |= turbine->hand_over();
  return must_save;
}

void HostedGroup::shut_down() {
  if (station_) shell_.record_totals(station_->traffic(), true_now());
}

}  // namespace tidal::os
