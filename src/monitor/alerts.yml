# Prometheus alert rules for one Tenure pool. Every manager exports the same facts, hence each `max`.
groups:
  - name: tenure
    rules:
      - alert: TenureBlocksLeaked
        expr: max without (instance) (tenure_host_leaked_blocks) > 0
        for: 6m # two checks agree
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} has {{ $value }} blocks that no worker knows of"
          description: Run `tenure check`, which names them and the cure.

      - alert: TenureLeakCheckIncomplete
        expr: min without (instance) (tenure_host_unchecked_blocks) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "No manager can ask {{ $labels.host }} about {{ $value }} blocks"
          description: A worker is paused, or the managers cannot reach the agent's `http` address. Run `tenure check`.

      - alert: TenureReclaimStuck
        expr: max without (instance) (tenure_sweep_wait_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "Blocks of a fenced host on device {{ $labels.device }} are not free after 10 s"
          description: Find the host with `tenure status`, and read the managers' output.

      - alert: TenureReclaimSlow
        expr: >-
          max without (instance) (
            increase(tenure_fence_to_free_seconds_count[10m])
            - ignoring (le) increase(tenure_fence_to_free_seconds_bucket{le=~"10|10.0"}[10m])
          ) > 0.5
        labels: {severity: warning}
        annotations:
          summary: A fenced host's blocks took over 10 s to become free
          description: Find the fence with `tenure events --since 15m`, and see whether a manager or a device stalled.

      - alert: TenureAccessesRejected
        expr: increase(tenure_device_rejections_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Device {{ $labels.device }} has rejected accesses"
          description: Run `tenure log --rejected --since 10m` on its machine. A fenced host's late accesses are expected.

      - alert: TenureDeviceUnreachable
        expr: max without (instance) (tenure_device_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No manager reaches device {{ $labels.device }}"
          description: Restart it. Its claims are intact for as long as its memory is.
