# Example alerts. They assume that Prometheus scrapes the nodes of one cluster as job "epochkv".
# docs/monitoring.md describes the metrics, and docs/troubleshooting.md has a section for each `kind`.
groups:
  - name: epochkv
    rules:
      - alert: EpochkvNodeDown
        expr: up{job="epochkv"} == 0
        for: 1m
        labels: { severity: warning, kind: node-down }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or its disk has stalled"
          description: Run `epochkv cluster can-stop` before you stop any other node.

      - alert: EpochkvNodeNotReady
        expr: epochkv_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not vote in all its ranges"
          description: It is catching up, or is not initialized. Its /readyz gives the reason.

      # A node without a majority names the peers that it cannot reach. If those are ready, only that node is cut off.
      - alert: EpochkvRangeStalled
        expr: |
          max by (node) (epochkv_problem{kind="no-majority"})
            unless on (node) (epochkv_node_info and on (instance) epochkv_ready == 1)
        for: 30s
        labels: { severity: critical, kind: no-majority }
        annotations:
          summary: "Ranges have lost their majority and serve no request; missing node: {{ $labels.node }}"
          description: Run `epochkv cluster status`, and start the nodes that it names. Empty no data directory.

      - alert: EpochkvDisksUnverified
        expr: max by (node) (epochkv_problem{kind="unverified-disks"})
        for: 30s
        labels: { severity: critical, kind: unverified-disks }
        annotations:
          summary: "Ranges are stalled, because the disk of node {{ $labels.node }} is unverified after a reboot"
          description: Start the missing nodes. If you cannot, run `epochkv cluster confirm-disks`.

      - alert: EpochkvKeyStalled
        expr: max by (awaited_range) (epochkv_oldest_stalled_key_seconds)
        for: 30s
        labels: { severity: critical, kind: stalled-key }
        annotations:
          summary: "Keys refuse requests, because their transactions wait for range {{ $labels.awaited_range }}"
          description: Run `epochkv cluster status`, and restore the majority of that range, or the network to its members.

      - alert: EpochkvNodeCutOff
        expr: |
          max by (node) (epochkv_node_info and on (instance) (
            epochkv_problem{kind="no-majority"} and on (node) (epochkv_node_info and on (instance) epochkv_ready == 1)
          ))
        for: 1m
        labels: { severity: warning, kind: partition }
        annotations:
          summary: "Node {{ $labels.node }} is cut off from the majority, and fails its requests"
          description: Check its network and its peer certificate. Its clients must use other nodes.

      - alert: EpochkvOneWayPartition
        expr: max by (node) (epochkv_problem{kind="one-way-partition"})
        for: 1m
        labels: { severity: warning, kind: one-way-partition }
        annotations:
          summary: "A link of node {{ $labels.node }} works in only one direction"
          description: Run `epochkv cluster status` for the direction, and check the firewall and the route.

      - alert: EpochkvDiskFull
        expr: max by (node) (epochkv_problem{kind="disk-full"})
        labels: { severity: critical, kind: disk-full }
        annotations:
          summary: "The disk of node {{ $labels.node }} is full, so it accepts no new data"
          description: Free space or enlarge the disk. Delete no file inside data_directory.

      - alert: EpochkvDataLimitReached
        expr: max by (node) (epochkv_problem{kind="data-limit"})
        labels: { severity: critical, kind: data-limit }
        annotations:
          summary: "Node {{ $labels.node }} is above max_data_bytes or near its memory limit, so it accepts no new data"
          description: Delete keys, add nodes, or raise max_data_bytes.

      - alert: EpochkvRestoreUnfinished
        expr: max(epochkv_problem{kind="unfinished-restore"})
        for: 30m
        labels: { severity: warning, kind: unfinished-restore }
        annotations:
          summary: Keys and holds do not expire, because a restore has not finished
          description: If `epochkv restore` no longer runs, restore into a new cluster.

      - alert: EpochkvNodeOverloaded
        expr: max by (node) (epochkv_problem{kind="overloaded"})
        for: 2m
        labels: { severity: warning, kind: overloaded }
        annotations:
          summary: "Node {{ $labels.node }} refuses requests as overloaded"
          description: Reduce the load or add nodes.

      - alert: EpochkvDiskSlow
        expr: max by (node) (epochkv_problem{kind="slow-disk"})
        for: 5m
        labels: { severity: warning, kind: slow-disk }
        annotations:
          summary: "The disk of node {{ $labels.node }} takes 100 ms or more per sync"
          description: Stop other users of the disk, or replace it.

      - alert: EpochkvNodeSlow
        expr: max by (node) (epochkv_problem{kind="slow-node"})
        for: 5m
        labels: { severity: warning, kind: slow-node }
        annotations:
          summary: "Node {{ $labels.node }} stalls so often that its ranges serve without it"
          description: Check the machine's CPU, swap and disk.

      - alert: EpochkvLinkSlow
        expr: max by (node) (epochkv_problem{kind="slow-link"})
        for: 5m
        labels: { severity: warning, kind: slow-link }
        annotations:
          summary: "A link of node {{ $labels.node }} has a round trip of 600 ms or more"
          description: Run `epochkv cluster status` for both ends, and check the network between them.

      - alert: EpochkvLinkLossy
        expr: max by (node) (epochkv_problem{kind="lossy-link"})
        for: 5m
        labels: { severity: warning, kind: lossy-link }
        annotations:
          summary: "A link of node {{ $labels.node }} loses packets"
          description: Run `epochkv cluster status` for both ends, and check the network between them.

      - alert: EpochkvClockWrong
        expr: max by (node) (epochkv_problem{kind="wrong-clock"})
        for: 1m
        labels: { severity: warning, kind: wrong-clock }
        annotations:
          summary: "The clock of node {{ $labels.node }} is over 5 s from its peers' clocks"
          description: Correct the clock, and check the machine's time synchronization.

      - alert: EpochkvCertificateExpiring
        expr: max by (node) (epochkv_problem{kind="certificate-expiry"})
        labels: { severity: warning, kind: certificate-expiry }
        annotations:
          summary: "A certificate of node {{ $labels.node }} expires within 30 days, or has expired"
          description: Install a renewed certificate, and send the node SIGHUP.

      - alert: EpochkvReloadFailed
        expr: max by (node) (epochkv_problem{kind="reload-failed"})
        labels: { severity: warning, kind: reload-failed }
        annotations:
          summary: "Node {{ $labels.node }} refused a certificate or the token file, and could not restart"
          description: Correct the file that the node's log names, and send SIGHUP again.

      - alert: EpochkvFilesDamaged
        expr: max by (node) (epochkv_problem{kind="damaged-files"})
        labels: { severity: warning, kind: damaged-files }
        annotations:
          summary: "Node {{ $labels.node }} has found damaged files"
          description: The node repairs them. Replace the disk if this recurs.

      - alert: EpochkvConnectionLimit
        expr: max by (node) (epochkv_problem{kind="connection-limit"})
        labels: { severity: warning, kind: connection-limit }
        annotations:
          summary: "Node {{ $labels.node }} refuses connections above max_connections"
          description: Close idle clients, or raise limits.max_connections.

      - alert: EpochkvDuplicateProcess
        expr: max by (node) (epochkv_problem{kind="duplicate-process"})
        for: 1m
        labels: { severity: warning, kind: duplicate-process }
        annotations:
          summary: "A second process runs with the ID of node {{ $labels.node }}"
          description: Run `epochkv cluster status` for its address, and stop it.

      - alert: EpochkvAuthenticationFailing
        expr: sum by (instance) (increase(epochkv_authentication_failures_total[5m])) > 20
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing missing or wrong tokens"
          description: Find the client that has a revoked token, or that should not reach the node.

      - alert: EpochkvRequestsFailing
        expr: |
          sum by (instance) (rate(epochkv_request_failures_total{reason!="invalid"}[2m]))
            > 0.01 * sum by (instance) (rate(epochkv_request_duration_seconds_count[2m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of the requests on {{ $labels.instance }} have no result"
          description: The `reason` label of epochkv_request_failures_total gives the cause.

      - alert: EpochkvWritesRefusedAsFull
        expr: increase(epochkv_request_failures_total{reason="full"}[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses writes because a replica is at its memory or disk limit"
          description: Add nodes, free disk space or raise max_data_bytes. Reads still work, and deletes within a memory reserve.

      - alert: EpochkvDataNearLimit
        expr: epochkv_data_bytes > 0.8 * epochkv_max_data_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanize1024 }}B of data"
          description: Add nodes, or raise max_data_bytes.

      - alert: EpochkvRedundancyReduced
        expr: sum(epochkv_degraded_replicas) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Some ranges have a member that does not vote
          description: Start or replace the node that `epochkv cluster status` names.

      - alert: EpochkvPeerUnreachable
        expr: count by (peer) (epochkv_peer_reachable == 0 unless on (instance) epochkv_stalled_replicas > 0) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes cannot reach node {{ $labels.peer }}"
          description: If that node is up, check the network and its peer certificate.

      - alert: EpochkvWriteLatencyHigh
        # Set the threshold to about twice the highest floor on the dashboard.
        expr: |
          histogram_quantile(0.99, sum by (region, le) (
            rate(epochkv_request_duration_seconds_bucket{operation="write"}[5m])
              * on (instance) group_left (region) epochkv_node_info
          )) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Write p99 in {{ $labels.region }} is {{ $value | humanizeDuration }}"
          description: "`epochkv range top` lists the slowest ranges and their hot keys."
