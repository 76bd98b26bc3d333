# Alerts for Prometheus. alerts_test.yml tests each of them.
#
# Every gateway reports on the entire array, and one that is cut off reports everything as down. So
# a condition that a gateway observes counts if any gateway reports it (max). One that is inferred
# from silence counts only if all of them do (min).
groups:
  - name: tidal-control
    rules:
      - alert: TidalSafeStop
        expr: max by (job, turbine) (tidal_turbine_safe_stop) == 1
        labels: {severity: page}
        annotations:
          summary: "Turbine {{ $labels.turbine }} has stopped safely"
          action: "See why with `tidal stops`, fix the cause, and `tidal restart`."

      - alert: TidalTurbinesUncommanded
        expr: >-
          min by (job) (sum by (job, instance) (tidal_turbines{condition!~"commanded|stopped"})) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} turbines are not commanded, or not reported on"
          action: "`tidal status` names them. Check their hosts and links."

      - alert: TidalMissingCycles
        expr: >-
          avg by (job) (rate(tidal_turbine_missed_cycles_total[10m]))
          * max by (job) (tidal_cycle_seconds) > 100e-6
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 100 cycles in a million go without a command"
          action: "Run `tidal doctor` on the hosts; they may be overloaded."

      # One alert for all turbines, since the same stalls usually reach many.
      - alert: TidalFrequentStops
        expr: >-
          count by (job) (max by (job, turbine)
          (increase(tidal_turbine_released_stops_total[10m])) >= 3)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} turbines have ridden through three stops in ten minutes"
          action: "`tidal status` names them. Run `tidal doctor` on their hosts, before the stops latch."

  - name: tidal-redundancy
    rules:
      - alert: TidalHostDown
        expr: >-
          max by (job, host) (tidal_host_up) == 0
          unless max by (job, host) (tidal_host_drained_replicas) > 0
          unless max by (job, host) (tidal_host_replicas) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Host {{ $labels.host }} is down, and was not drained"
          action: "Restore or replace it. Losing another host now may stop turbines."

      - alert: TidalHostReplaced
        expr: max by (job, host) (tidal_host_replaced_replicas) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A spare has taken over the replicas of host {{ $labels.host }}"
          action: "Repair the host, and run `tidal hand-back`. Until then that spare is not free."

      - alert: TidalSpareDown
        expr: >-
          max by (job, host) (tidal_host_up + tidal_host_replicas + tidal_host_replaced_replicas) == 0
          unless max by (job, host) (tidal_host_drained_replicas) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} holds no replica, and does not respond"
          action: "Restore it. It could not take over another host's replicas."

      - alert: TidalRedundancyLow
        expr: min by (job) (sum by (job, instance) (tidal_units{whole_replicas!="3"})) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} turbines have long had fewer than three replicas"
          action: "`tidal hosts` shows where. Finish any maintenance."

      - alert: TidalClockErrorHigh
        expr: >-
          min by (job, host) (tidal_host_clock_error_seconds
          / on (job, instance) group_left tidal_clock_error_limit_seconds) > 0.8
          or min by (job, host) (tidal_host_unsure_clocks) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} is close to losing clock synchronization"
          action: "Check its load and links with `tidal doctor`."

      - alert: TidalNetworkFailed
        expr: min by (job, network) (tidal_network_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Network {{ $labels.network }} has failed, wholly or in part"
          action: "`tidal status` says where. The other network has no backup there."

      - alert: TidalHeadroomLow
        expr: max by (job, host) (tidal_host_busy_ratio) >= 0.8
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} is running out of CPU"
          action: "Take other work off it, or add cores or hosts."

      - alert: TidalDiskFailing
        expr: max by (job, host) (tidal_host_failing_disks) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} cannot save setpoints"
          action: "Free or replace its disk."

      - alert: TidalRecordsLost
        expr: >-
          max by (job) ({__name__=~"tidal_host_losing_records|tidal_turbines_losing_records"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Records are being lost"
          action: "The alarm list names the machine. Free its disk, or lower records_cap_mib."

  - name: tidal-gateways
    rules:
      - alert: TidalBlind
        expr: max by (job) (up{job="tidal"}) == 0 or absent(up{job="tidal"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway answers, so no other alert can fire"
          action: "The turbines run on without them. Restore a gateway."

      - alert: TidalGatewayDown
        expr: up{job="tidal"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer"
          action: "Restore it."

      - alert: TidalLedgerAtRisk
        expr: >-
          tidal_ledger_copies < on (job, instance) group_left clamp_max(tidal_gateways, 2)
          or tidal_ledger_disk_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.ledger }} ledger is not safe at {{ $labels.instance }}"
          action: "Check that gateway's disk, and its link to the others."

      - alert: TidalOrdersFailing
        expr: >-
          sum by (job) (rate(tidal_gateway_requests_total{outcome="unknown"}[5m]))
          / sum by (job) (rate(tidal_gateway_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over 1% of orders end unknown"
          action: "`tidal audit` gives the reasons."

      - alert: TidalOrdersSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(tidal_order_duration_seconds_bucket[10m])))
          > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Orders take over 250 ms (p99)"
          action: "Check the hosts' disks with `tidal doctor`."

      - alert: TidalForgedFrames
        expr: >-
          rate(tidal_gateway_received_datagrams_total{verdict=~"forged|other_schedule"}[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets {{ $labels.verdict }} frames"
          action: "Look for a machine with old keys or another config, or for an intruder."

      - alert: TidalAlarmsUnattended
        expr: min by (job) (tidal_alarms_unacknowledged) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Alarms have gone unacknowledged for half an hour"
          action: "See `tidal alarms`."
