// One group's Station in its shell, with the turbines that it wakes. It shares a port with the
// other groups of its I/O station. One thread at a time may use it.
#pragma once

#include <optional>
#include <vector>

#include "core/group/station.hpp"
#include "os/shell/shell.hpp"
#include "os/shell/turbine_slot.hpp"

namespace tidal::os {

class HostedGroup {
 public:
  HostedGroup(const NodeArgs& node, const ChildContext& context);

  // Add the turbines in their order, and then start the group, unless it is empty. They and the
  // port must outlive its wakes.
  [[nodiscard]] const NodeShell& shell() const { return shell_; }
  void add(TurbineSlot& slot);
  [[nodiscard]] bool is_empty() const { return turbines_.empty(); }
  void start(const NodeArgs& node, Port& port);

  [[nodiscard]] NodeId id() const { return id_; }
  [[nodiscard]] TrueTime due() const { return due_; }

  // The steps of a wake. The last returns whether the turbines'
  // states must be saved at once.
  void prepare();
  bool deliver(const ReceivedDatagram& datagram, NetworkIndex network);
  void wake();
  bool hand_over();

  void shut_down();  // only after the last wake

 private:
  // Retains each change of a latch before the shell can record it or send it.
  class RetainingStation : public Station {
   public:
    RetainingStation(HostedGroup& group, const NodeConfig& config, const StationStart& start,
                     std::span<StationUnit* const> units);

    Wake advance(LocalTime now);

   private:
    HostedGroup& group_;
  };

  NodeId id_;
  NodeShell shell_;
  std::vector<TurbineSlot*> slots_;
  std::vector<HostedTurbine*> turbines_;  // those that are present in them
  Port* port_ = nullptr;
  std::optional<RetainingStation> station_;
  TrueTime due_;
  bool is_running_ = false;  // it is not retired, and some turbine is ready
  bool has_woken_ = false;   // since the last `hand_over`
};

}  // namespace tidal::os
