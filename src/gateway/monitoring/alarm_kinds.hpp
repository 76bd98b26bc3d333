// Every kind of alarm. Following ISA-18.2, each has a priority and an action for the operator, and
// an on-delay, so that a fault which clears by itself disturbs nobody.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "core/base/time.hpp"

namespace tidal::gateway {

enum class AlarmKind : std::uint8_t {
  safe_stop,
  unit_held,
  not_commanded,
  turbine_silent,
  turbine_unheard,
  replica_down,
  plant_lost,
  host_lost,
  zone_lost,
  disk_failing,
  clock_unsure,
  gateway_lost,
  gateway_cut_off,
  history_failing,
  gateway_disk_failing,
  host_records_lost,
  plant_records_lost,
  plant_disk_failing,
  frequent_stops,
  export_exceeded,
  export_not_in_force,
  host_replaced,
  spare_lost,
  webhook_failing,
  locks_unconfirmed,
  network_failed,
  low_headroom,
  turbine_warning,
  types_differ,
};

enum class Priority : std::uint8_t { high, medium, low, last = low };
enum class Subject : std::uint8_t {
  turbine,
  plant,
  host,
  zone,
  gateway,
  array,
  network,
  last = network
};

struct AlarmTraits {
  AlarmKind kind;
  std::string_view name;
  Subject subject;
  Priority priority;
  Duration on_delay;
  std::string_view description;
  std::string_view advice;
};

// How long all must be well before an alarm clears, so that a flapping host stays one alarm.
inline constexpr Duration alarm_off_delay = 5s;

inline constexpr auto alarm_traits = std::to_array<AlarmTraits>({
    {AlarmKind::safe_stop, "safe_stop", Subject::turbine, Priority::high, 0s, "safe stop",
     "Look at the recording, fix the cause, and restart."},
    {AlarmKind::unit_held, "unit_held", Subject::turbine, Priority::high, 3s,
     "cold start blocked, as saved setpoints may be missing",
     "Bring back the missing replica, or have an engineer force a cold start."},
    {AlarmKind::not_commanded, "not_commanded", Subject::turbine, Priority::high, 5s,
     "not commanded", "Check the unit's hosts, and their links to each other and to the turbine."},
    {AlarmKind::turbine_silent, "turbine_silent", Subject::turbine, Priority::high, 1s,
     "no samples", "Check the turbine's interface and its link."},
    {AlarmKind::turbine_unheard, "turbine_unheard", Subject::turbine, Priority::high, 1s,
     "too few replicas report", "Check the unit's hosts. Another gateway may still reach them."},
    {AlarmKind::replica_down, "replica_down", Subject::turbine, Priority::low, 3s,
     "a replica is down", "See its host's log. One more failure stops the turbine."},
    {AlarmKind::plant_lost, "plant_lost", Subject::plant, Priority::high, 1s,
     "no samples from any turbine", "Check the plant's machine and its link."},
    {AlarmKind::host_lost, "host_lost", Subject::host, Priority::medium, 1s, "lost",
     "Restore or replace the host. A turbine runs only while it has two of its three replicas."},
    {AlarmKind::zone_lost, "zone_lost", Subject::zone, Priority::high, 1s, "every host lost",
     "Check the zone's power and switch. Losing any other host now stops turbines."},
    {AlarmKind::disk_failing, "disk_failing", Subject::host, Priority::medium, 1s,
     "cannot save setpoints", "Free or replace the host's disk."},
    {AlarmKind::clock_unsure, "clock_unsure", Subject::host, Priority::medium, 3s,
     "cannot keep the array's time", "Check the host's clock, load and links."},
    {AlarmKind::gateway_lost, "gateway_lost", Subject::gateway, Priority::medium, 3s,
     "disconnected from another gateway", "Restore the gateway or its link. No turbine needs it."},
    {AlarmKind::gateway_cut_off, "gateway_cut_off", Subject::gateway, Priority::high, 1s,
     "cut off from the array", "Use another gateway. If all are cut off, check the hosts."},
    {AlarmKind::history_failing, "history_failing", Subject::gateway, Priority::low, 3s,
     "cannot record history", "Free or replace the gateway's disk. Control is not affected."},
    {AlarmKind::gateway_disk_failing, "gateway_disk_failing", Subject::gateway, Priority::medium,
     1s, "its disk cannot keep locks, stops or accounts",
     "Free or replace the gateway's disk; its log names the file. Until then, turbines may stay "
     "stopped after their replicas restart."},
    {AlarmKind::host_records_lost, "host_records_lost", Subject::host, Priority::low, 1s,
     "losing records", "Free or replace the host's disk. Control is not affected."},
    {AlarmKind::plant_records_lost, "plant_records_lost", Subject::plant, Priority::low, 1s,
     "losing its log of commands", "Free or replace the plant's disk. Control is not affected."},
    {AlarmKind::plant_disk_failing, "plant_disk_failing", Subject::plant, Priority::medium, 1s,
     "its disk cannot save stops, locks and cycles",
     "Free or replace the plant's disk. Its turbines run on, but it could not start again."},
    {AlarmKind::frequent_stops, "frequent_stops", Subject::array, Priority::medium, 0s,
     "turbines keep riding through stops",
     "Find what stalls their hosts or links. If it goes on, the stops will "
     "latch."},
    {AlarmKind::export_exceeded, "export_exceeded", Subject::array, Priority::high, 5s,
     "output is over the export limit",
     "Look for turbines that run above their export caps, and stop them."},
    {AlarmKind::export_not_in_force, "export_not_in_force", Subject::array, Priority::medium, 10s,
     "the export limit is not in force at every turbine",
     "Restore the turbines that `tidal export-limit` lists. If they report, set the limit again."},
    {AlarmKind::host_replaced, "host_replaced", Subject::host, Priority::low, 0s,
     "replaced by a spare",
     "Repair the host, and move its replicas back. Until then that spare is not free for another."},
    {AlarmKind::spare_lost, "spare_lost", Subject::host, Priority::low, 10s,
     "an idle spare is lost",
     "Restore the spare, or upgrade it if it runs. No turbine needs it now, but it could not stand "
     "in for a dead host."},
    {AlarmKind::webhook_failing, "webhook_failing", Subject::array, Priority::medium, 30s,
     "the webhook is failing",
     "Tell whoever is on call by other means. Its panel, or `tidal webhook`, says why."},
    {AlarmKind::locks_unconfirmed, "locks_unconfirmed", Subject::array, Priority::high, 10s,
     "turbines stay stopped until their locks are confirmed",
     "Bring back the gateway that is away, or have an engineer use `tidal confirm-locks`. If none "
     "is away, see to it that `tidal export-limit` is known and in force."},
    // One link may show a loss 0.6 s before another, and the alarm's note has to account for both.
    {AlarmKind::network_failed, "network_failed", Subject::network, Priority::medium, 1s,
     "has failed",
     "Check the cables and switches where `tidal status` says. The other network carries on there, "
     "with no backup."},
    {AlarmKind::low_headroom, "low_headroom", Subject::host, Priority::medium, 1s,
     "running out of CPU",
     "Take other work off the host, or add cores or hosts. Once it runs out, it leaves some units "
     "with two replicas."},
    {AlarmKind::turbine_warning, "turbine_warning", Subject::turbine, Priority::low, 1s,
     "one of its signals warns", "The turbine's status names the signal. The turbine runs on."},
    {AlarmKind::types_differ, "types_differ", Subject::turbine, Priority::medium, 10s,
     "its machines have different types for it",
     "Give its hosts, its plant and every gateway the same config, and reload them."},
});

constexpr const AlarmTraits& traits_of(AlarmKind kind) {
  return alarm_traits.at(static_cast<std::size_t>(kind));
}

inline constexpr std::string_view advice_on_harmless_stop =
    "It restarts by itself once the cause has been gone for a while. Stop or lock it to prevent "
    "that.";

// No turbine can tell a power cut from other ways to lose its machine, or its hosts all at once.
constexpr std::string_view advice_on_stop(std::string_view cause) {
  if (cause == "unproven") {
    return "The plant's machine lost power, crashed or is new, and may have forgotten a trip. "
           "Check "
           "the turbine's own fault lamps and that nobody is working on it, and restart.";
  }
  if (cause == "watchdog" || cause == "no_majority") {
    return "It lost its controllers, as after a power cut or a failed network. Check that its "
           "hosts are back, and restart.";
  }
  return traits_of(AlarmKind::safe_stop).advice;
}

static_assert(std::ranges::all_of(alarm_traits, [](const AlarmTraits& it) {
  return &traits_of(it.kind) == &it;
}));

}  // namespace tidal::gateway
