# Prometheus alert rules. Scrape the mounts and servers of each pool as one job.
groups:
  - name: poolfs
    rules:
      - alert: PoolfsServerUnreachable
        expr: count by (job, server) (poolfs_mount_server_connected == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts cannot reach {{ $labels.server }}"
      - alert: PoolfsRedundancyLost
        # Both replicas must reach the arbiter. A retired replica reports 0.
        expr: sum by (job, member) (poolfs_server_replica_redundant) < 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Member {{ $labels.member }} would not survive a further failure; see poolfs status"
      - alert: PoolfsReplicaSlow
        expr: max by (job, member) (max_over_time(poolfs_server_replica_partner_slow[1m])) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A replica of member {{ $labels.member }} is slow or excluded; poolfs top names it"
      - alert: PoolfsServerSlow
        expr: quantile by (job, address) (0.5, poolfs_mount_server_round_trip_seconds) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The median host has a round-trip time of {{ $value | humanizeDuration }} to {{ $labels.address }}"
      - alert: PoolfsFewHostRecords
        expr: min by (job) (poolfs_mount_free_host_records / poolfs_mount_host_records) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the host records are free"
      - alert: PoolfsNearlyFull
        expr: max by (job, resource) (poolfs_mount_space_max_used_ratio) > 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }} are {{ $value | humanizePercentage }} used in the pool or in one partition; see poolfs status"
      - alert: PoolfsMountErrors
        expr: sum by (job, errno) (rate(poolfs_mount_errors_total{errno=~"EIO|ENOSPC|EFBIG|ENFILE"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "System calls fail with {{ $labels.errno }}"
      - alert: PoolfsHttpErrors
        expr: sum by (job, code) (rate(poolfs_http_responses_total{code=~"413|500|503|507"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "HTTP requests fail with status {{ $labels.code }}"
      - alert: PoolfsGrpcErrors
        expr: sum by (job, code) (rate(poolfs_grpc_responses_total{code=~"8|14"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "gRPC calls fail with status {{ $labels.code }} (8 is RESOURCE_EXHAUSTED, 14 is UNAVAILABLE)"
      - alert: PoolfsHostExpired
        expr: sum by (job) (increase(poolfs_mount_expired_hosts_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A host stopped sending heartbeats; see poolfs status, and if its machine has lost power, run poolfs fence POOL HOST --powered-off"
      - alert: PoolfsLowHitRate
        expr: >
          max by (job, tree, path) (rate(poolfs_mount_cache_misses_total[30m]))
          > 1 + 4 * max by (job, tree, path) (rate(poolfs_mount_cache_hits_total[30m]))
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "Less than 20% of the lookups in cache tree {{ $labels.path }} are hits"
      - alert: PoolfsCacheTooSmall
        expr: >
          max by (job, tree, path) (rate(poolfs_mount_cache_eviction_age_seconds_total[30m]))
          < 3600 * max by (job, tree, path) (rate(poolfs_mount_cache_evictions_total[30m]))
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Cache tree {{ $labels.path }} loses entries within an hour of their last use"
      - alert: PoolfsMixedVersions
        expr: count by (job) (count by (job, version) (poolfs_build_info)) > 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} versions of poolfs are running"
