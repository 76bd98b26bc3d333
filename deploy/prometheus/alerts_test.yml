# promtool test rules alerts_test.yml
#
# Each case lists all the alerts that fire, so it also checks that no other does.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a safe stop pages at once, and once
    interval: 1m
    input_series:
      - series: 'tidal_turbine_safe_stop{job="tidal", instance="a", turbine="7"}'
        values: 0 0 1
      - series: 'tidal_turbine_safe_stop{job="tidal", instance="b", turbine="7"}'
        values: 0 0 1
      - &up {series: 'up{job="tidal", instance="a"}', values: 1x60}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidalSafeStop"}', value: 1}

  - name: one gateway that is cut off pages nobody
    interval: 1m
    input_series:
      - series: 'tidal_turbines{job="tidal", instance="a", condition="stale"}'
        values: 400x9
      - series: 'tidal_turbines{job="tidal", instance="b", condition="stale"}'
        values: 0x4 3x4
      - series: 'tidal_turbines{job="tidal", instance="b", condition="stopped"}'
        values: 1x9
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="TidalTurbinesUncommanded"}', value: 1}

  - name: a missed cycle now and then is no trouble, and one a minute is
    interval: 1m
    input_series:
      - series: 'tidal_turbine_missed_cycles_total{job="tidal", instance="a", turbine="7"}'
        values: 0+0.3x30 9+1x30
      - series: 'tidal_cycle_seconds{job="tidal", instance="a"}'
        values: 0.01x60
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 30m, exp_samples: []}
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="TidalMissingCycles"}', value: 1}

  - name: two stops ridden through are no trouble, and three at many turbines are one alert
    interval: 1m
    input_series:
      - series: 'tidal_turbine_released_stops_total{job="tidal", instance="a", turbine="7"}'
        values: 40x10 41 42x20 43 44 45x20
      - series: 'tidal_turbine_released_stops_total{job="tidal", instance="a", turbine="8"}'
        values: 0x10 1 2x20 5x22
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: []}
      - expr: *firing
        eval_time: 36m
        exp_samples:
          - {labels: '{alertname="TidalFrequentStops"}', value: 1}
      - {expr: *firing, eval_time: 50m, exp_samples: []}

  - name: a host that is down pages unless it is drained
    interval: 1m
    input_series:
      - series: 'tidal_host_up{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_drained_replicas{job="tidal", instance="a", host="2"}'
        values: 30x4 0x4
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="TidalHostDown"}', value: 1}

  - name: a host that a spare has replaced pages nobody, and neither does a dead idle spare
    interval: 1m
    input_series:
      - series: 'tidal_host_up{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_replicas{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_replaced_replicas{job="tidal", instance="a", host="2"}'
        values: 30x9
      - series: 'tidal_host_up{job="tidal", instance="a", host="5"}'
        values: 1 0x8
      - series: 'tidal_host_replicas{job="tidal", instance="a", host="5"}'
        values: 0x9
      - series: 'tidal_host_replaced_replicas{job="tidal", instance="a", host="5"}'
        values: 0x9
      - *up
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidalHostReplaced"}', value: 1}
          - {labels: '{alertname="TidalSpareDown"}', value: 1}

  - name: a host that is drained to a spare and switched off is no dead spare
    interval: 1m
    input_series:
      - series: 'tidal_host_up{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_replicas{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_replaced_replicas{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_drained_replicas{job="tidal", instance="a", host="2"}'
        values: 30x9
      - *up
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: []

  - name: maintenance may take half an hour
    interval: 1m
    input_series:
      - series: 'tidal_units{job="tidal", instance="a", whole_replicas="2"}'
        values: 30x40
      - series: 'tidal_units{job="tidal", instance="a", whole_replicas="3"}'
        values: 370x40
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="TidalRedundancyLow"}', value: 1}

  - name: a clock near its limit
    interval: 1m
    input_series:
      - series: 'tidal_host_clock_error_seconds{job="tidal", instance="a", host="2"}'
        values: 0.0001x4 0.00024x4
      - series: 'tidal_clock_error_limit_seconds{job="tidal", instance="a"}'
        values: 0.00025x9
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidalClockErrorHigh"}', value: 1}

  - name: a disk that refuses records, and then setpoints
    interval: 1m
    input_series:
      - series: 'tidal_turbines_losing_records{job="tidal", instance="a"}'
        values: 0 400x9
      - series: 'tidal_host_losing_records{job="tidal", instance="a", host="2"}'
        values: 0x9
      - series: 'tidal_host_failing_disks{job="tidal", instance="a", host="2"}'
        values: 0x4 30x4
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidalRecordsLost"}', value: 1}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="TidalDiskFailing"}', value: 1}
          - {labels: '{alertname="TidalRecordsLost"}', value: 1}

  - name: a network fails, as one gateway sees it, and then a host runs short of CPU
    interval: 1m
    input_series:
      - series: 'tidal_network_up{job="tidal", instance="a", network="1"}'
        values: 1 0x9
      - series: 'tidal_network_up{job="tidal", instance="b", network="1"}'
        values: 1x9
      - series: 'tidal_host_busy_ratio{job="tidal", instance="a", host="2"}'
        values: 0.5x4 0.9x4
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidalNetworkFailed"}', value: 1}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="TidalHeadroomLow"}', value: 1}
          - {labels: '{alertname="TidalNetworkFailed"}', value: 1}

  - name: one gateway is lost, and then the other
    interval: 1m
    input_series:
      - series: 'up{job="tidal", instance="a"}'
        values: 1 0x9
      - series: 'up{job="tidal", instance="b"}'
        values: 1x4 0x4
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TidalGatewayDown"}', value: 1}
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidalBlind"}', value: 1}
          - {labels: '{alertname="TidalGatewayDown"}', value: 1}

  - name: two copies of a ledger are enough
    interval: 1m
    input_series:
      - series: 'tidal_ledger_copies{job="tidal", instance="a", ledger="audit"}'
        values: 2x9 1x9
      - series: 'tidal_gateways{job="tidal", instance="a"}'
        values: 3x19
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TidalLedgerAtRisk"}', value: 1}

  - name: refused orders are their senders' business, and unknown ones are ours
    interval: 1m
    input_series:
      - series: 'tidal_gateway_requests_total{job="tidal", instance="a", outcome="refused"}'
        values: 0+100x25
      - series: 'tidal_gateway_requests_total{job="tidal", instance="a", outcome="unknown"}'
        values: 0x10 5+5x14
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="TidalOrdersFailing"}', value: 1}

  - name: orders grow slow
    interval: 1m
    input_series:
      - series: 'tidal_order_duration_seconds_bucket{job="tidal", instance="a", le="0.25"}'
        values: 0+100x15 1590+90x24
      - series: 'tidal_order_duration_seconds_bucket{job="tidal", instance="a", le="0.5"}'
        values: 0+100x40
      - series: 'tidal_order_duration_seconds_bucket{job="tidal", instance="a", le="+Inf"}'
        values: 0+100x40
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: []}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="TidalOrdersSlow"}', value: 1}

  - name: forged frames keep coming
    interval: 1m
    input_series:
      - series: 'tidal_gateway_received_datagrams_total{job="tidal", instance="a", verdict="stale"}'
        values: 0+9x20
      - series: 'tidal_gateway_received_datagrams_total{job="tidal", instance="a", verdict="forged"}'
        values: 0x10 1+1x9
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TidalForgedFrames"}', value: 1}

  - name: nobody is at the console
    interval: 1m
    input_series:
      - series: 'tidal_alarms_unacknowledged{job="tidal", instance="a"}'
        values: 2x40
      - *up
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="TidalAlarmsUnattended"}', value: 1}
