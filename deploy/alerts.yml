# One Prometheus job for each cluster, with a name that starts `tidewater`.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNoMajority
        expr: max by (job) (tidewater_serving) == 0 or max by (job) (up{job=~"tidewater.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node can vouch for its answers, so input is being refused.
          runbook: docs/runbook.md#no-majority

      - alert: TidewaterDataUnreadable
        expr: max by (job) (tidewater_unreadable_blobs) > 0
        labels: {severity: page}
        annotations:
          summary: The cluster cannot read data that it acknowledged, and refuses input. Delete nothing.
          runbook: docs/runbook.md#unreadable-data

      - alert: TidewaterDataQuarantined
        expr: tidewater_quarantined_copies > 0
        labels: {severity: page}
        annotations:
          summary: A node has given up a log, which may hold the last copy of acknowledged data.
          runbook: docs/runbook.md#a-quarantined-copy

      - alert: TidewaterJobFailed
        expr: max by (job) (tidewater_job_failed) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The job has failed twice in one epoch, and has halted there. `status` names the operator.
          runbook: docs/runbook.md#the-job-has-failed

      - alert: TidewaterEpochStalled
        expr: |
          max by (job) (tidewater_closed_epochs offset 45s) > max by (job) (tidewater_announced_epochs)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: An epoch closed over 45 seconds ago and has not been announced.
          runbook: docs/runbook.md#a-stalled-epoch

      - alert: TidewaterRefusingInput
        expr: max by (job) (avg_over_time(tidewater_refusing_input[2m])) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The cluster is behind, or short of memory or disk, and is mostly answering 429.
          runbook: docs/runbook.md#input-is-refused

      - alert: TidewaterSaturated
        expr: avg_over_time(tidewater_saturated[2m]) > 0.8
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: The {{ $labels.resource }} of {{ $labels.instance }} is nearly always busy, and limits the cluster.
          runbook: docs/runbook.md#short-of-network-disk-or-cpu

      - alert: TidewaterShortOfMemory
        expr: max by (job) (avg_over_time(tidewater_short_of_memory[2m])) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Input is refused because more state might not fit in the memory of a majority.
          runbook: docs/runbook.md#short-of-memory

      - alert: TidewaterMemoryFilling
        expr: max by (job) (tidewater_memory_needed_bytes) > 0.8 * min by (job) (tidewater_memory_limit_bytes)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: If the state grows by another quarter, input will be refused. Add nodes or memory.
          runbook: docs/runbook.md#short-of-memory

      - alert: TidewaterCannotCheckpoint
        expr: max by (job) (tidewater_cannot_checkpoint) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No checkpoint fits, so the disks are filling. Bring back or remove any dead nodes.
          runbook: docs/runbook.md#no-checkpoint-fits

      - alert: TidewaterArchiveFailing
        expr: max by (job) (avg_over_time(tidewater_archive_failing[2m])) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive's store cannot be written, so recent epochs could not be restored.
          runbook: docs/backups.md#when-the-store-is-unreachable

      - alert: TidewaterArchiveGap
        expr: max by (job) (tidewater_archive_gaps) > max by (job) (max_over_time(tidewater_archive_gaps[1h] offset 15m))
        labels: {severity: ticket}
        annotations:
          summary: The archive has left a gap, and the epochs in it can never be restored to.
          runbook: docs/backups.md#when-the-store-is-unreachable

      - alert: TidewaterEpochsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(tidewater_epoch_latency_seconds_bucket[10m]))) > 0.3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: More than 1% of epochs take over 300 ms from close to announcement.
          runbook: docs/runbook.md#slow-epochs

      - alert: TidewaterNodeDown
        expr: up{job=~"tidewater.*"} == 0 or tidewater_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A node is down, cut off or still rebuilding its disk, so the cluster can survive one fault fewer.
          runbook: docs/runbook.md#a-lost-disk-or-machine

      - alert: TidewaterRebuildStuck
        expr: tidewater_missing_fragments > 0 and increase(tidewater_repaired_fragments_total[5m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node lacks fragments and is not rebuilding them.
          runbook: docs/runbook.md#a-lost-disk-or-machine

      - alert: TidewaterEventsInDoubt
        expr: sum by (job) (increase(tidewater_event_doubts_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: A feed has left out the links of bad ids, or has applied events that may be deleted.
          runbook: docs/events.md#bad-ids

      - alert: TidewaterDiskShort
        expr: tidewater_disk_room_bytes < tidewater_fragment_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node has less room than it already uses, and the next checkpoint may not fit.
          runbook: docs/runbook.md#a-full-disk

      - alert: TidewaterFlapping
        # Each node may restart once, as in a rolling restart. That takes two generations.
        expr: >-
          max by (job) (increase(tidewater_generations_total[10m]))
          > 6 + 2 * sum by (job) (max by (job, instance) (
          resets(tidewater_peer_sent_messages_total[15m]) > bool 0 or 0 * up))
        labels: {severity: ticket}
        annotations:
          summary: Workers keep being moved between nodes.
          runbook: docs/runbook.md#slow-epochs
