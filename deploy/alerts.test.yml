# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster raises nothing
    interval: 15s
    input_series:
      - {series: 'up{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_ready{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_serving{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_unreadable_blobs{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_quarantined_copies{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_closed_epochs{job="tidewater", instance="a"}', values: 1+15x120}
      - {series: 'tidewater_announced_epochs{job="tidewater", instance="a"}', values: 0+15x120}
      - {series: 'tidewater_refusing_input{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_saturated{job="tidewater", instance="a", resource="disk"}', values: 0x120}
      - {series: 'tidewater_short_of_memory{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_memory_needed_bytes{job="tidewater", instance="a"}', values: 70x120}
      - {series: 'tidewater_memory_limit_bytes{job="tidewater", instance="a"}', values: 100x120}
      - {series: 'tidewater_cannot_checkpoint{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_job_failed{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="0.3"}', values: 0+15x120}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="1.0"}', values: 0+15x120}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="+Inf"}', values: 0+15x120}
      - {series: 'tidewater_missing_fragments{job="tidewater", instance="a"}', values: 9x120}
      - {series: 'tidewater_repaired_fragments_total{job="tidewater", instance="a"}', values: 0+1x120}
      - {series: 'tidewater_disk_room_bytes{job="tidewater", instance="a"}', values: 900x120}
      - {series: 'tidewater_fragment_bytes{job="tidewater", instance="a"}', values: 100x120}
      - {series: 'tidewater_generations_total{job="tidewater", instance="a"}', values: 1x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: every alert fires for its fault
    interval: 15s
    input_series:
      - {series: 'up{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_ready{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_serving{job="tidewater", instance="a"}', values: 0x120}
      - {series: 'tidewater_unreadable_blobs{job="tidewater", instance="a"}', values: 3x120}
      - {series: 'tidewater_quarantined_copies{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_closed_epochs{job="tidewater", instance="a"}', values: 8x120}
      - {series: 'tidewater_announced_epochs{job="tidewater", instance="a"}', values: 7x120}
      - {series: 'tidewater_refusing_input{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_saturated{job="tidewater", instance="a", resource="disk"}', values: 1x120}
      - {series: 'tidewater_short_of_memory{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_memory_needed_bytes{job="tidewater", instance="a"}', values: 90x120}
      - {series: 'tidewater_memory_limit_bytes{job="tidewater", instance="a"}', values: 100x120}
      - {series: 'tidewater_cannot_checkpoint{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_job_failed{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_archive_failing{job="tidewater", instance="a"}', values: 1x120}
      - {series: 'tidewater_archive_gaps{job="tidewater", instance="a"}', values: 0x80 1x40}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="0.3"}', values: 0+14x120}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="1.0"}', values: 0+15x120}
      - {series: 'tidewater_epoch_latency_seconds_bucket{job="tidewater", instance="a", le="+Inf"}', values: 0+15x120}
      - {series: 'tidewater_missing_fragments{job="tidewater", instance="a"}', values: 9x120}
      - {series: 'tidewater_repaired_fragments_total{job="tidewater", instance="a"}', values: 5x120}
      - {series: 'tidewater_disk_room_bytes{job="tidewater", instance="a"}', values: 50x120}
      - {series: 'tidewater_fragment_bytes{job="tidewater", instance="a"}', values: 100x120}
      - {series: 'tidewater_generations_total{job="tidewater", instance="a"}', values: 0+1x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TidewaterNoMajority"}', value: 1}
          - {labels: '{alertname="TidewaterDataUnreadable"}', value: 1}
          - {labels: '{alertname="TidewaterJobFailed"}', value: 1}
          - {labels: '{alertname="TidewaterDataQuarantined"}', value: 1}
          - {labels: '{alertname="TidewaterEpochStalled"}', value: 1}
          - {labels: '{alertname="TidewaterRefusingInput"}', value: 1}
          - {labels: '{alertname="TidewaterSaturated"}', value: 1}
          - {labels: '{alertname="TidewaterShortOfMemory"}', value: 1}
          - {labels: '{alertname="TidewaterMemoryFilling"}', value: 1}
          - {labels: '{alertname="TidewaterCannotCheckpoint"}', value: 1}
          - {labels: '{alertname="TidewaterArchiveFailing"}', value: 1}
          - {labels: '{alertname="TidewaterArchiveGap"}', value: 1}
          - {labels: '{alertname="TidewaterEpochsSlow"}', value: 1}
          - {labels: '{alertname="TidewaterNodeDown"}', value: 1}
          - {labels: '{alertname="TidewaterRebuildStuck"}', value: 1}
          - {labels: '{alertname="TidewaterDiskShort"}', value: 1}
          - {labels: '{alertname="TidewaterFlapping"}', value: 1}

  - name: one skipped id raises an alarm for a while
    interval: 15s
    input_series:
      - {series: 'tidewater_event_doubts_total{job="tidewater", instance="a"}', values: 0x20 1x100}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidewaterEventsInDoubt"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: five nodes that restart in turn are not flapping
    interval: 15s
    input_series:
      - {series: 'tidewater_generations_total{job="tidewater", instance="a"}', values: 1x80 1+1x10 11x30}
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="b"}'
        values: 0+9x80 0+9x40
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="c"}'
        values: 0+9x82 0+9x40
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="d"}'
        values: 0+9x84 0+9x40
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="e"}'
        values: 0+9x86 0+9x40
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="f"}'
        values: 0+9x88 0+9x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: one node that restarts five times is flapping
    interval: 15s
    input_series:
      - {series: 'tidewater_generations_total{job="tidewater", instance="a"}', values: 1x80 1+1x10 11x30}
      - series: 'tidewater_peer_sent_messages_total{job="tidewater", instance="b"}'
        values: 0+9x80 0 9 0 9 0 9 0 9 0+9x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TidewaterFlapping"}', value: 1}
