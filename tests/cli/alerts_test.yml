# For `promtool test rules`: each alert fires for its faulty series, and not for the healthy one.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'poolfs_mount_server_connected{server="a"}', values: 0+0x120}
      - {series: 'poolfs_mount_server_connected{server="b"}', values: 1+0x120}
      - {series: 'poolfs_mount_space_max_used_ratio{resource="records"}', values: 0.96+0x120}
      - {series: 'poolfs_mount_space_max_used_ratio{resource="data_blocks"}', values: 0.91+0x120}
      - {series: 'poolfs_mount_errors_total{errno="EIO"}', values: 0+1x120}
      - {series: 'poolfs_mount_errors_total{errno="EEXIST"}', values: 0+1x120}
      - {series: 'poolfs_http_responses_total{code="507"}', values: 0+1x120}
      - {series: 'poolfs_http_responses_total{code="404"}', values: 0+1x120}
      - {series: 'poolfs_grpc_responses_total{code="8"}', values: 0+0x117 20+0x2}
      - {series: 'poolfs_grpc_responses_total{code="14"}', values: 0+0x120}
      - {series: 'poolfs_grpc_responses_total{code="5"}', values: 0+1x120}
      - {series: 'poolfs_mount_expired_hosts_total', values: 0+1x120}
      - {series: 'poolfs_build_info{version="1"}', values: 1+0x120}
      - {series: 'poolfs_build_info{version="2"}', values: 1+0x120}
      - {series: 'poolfs_mount_cache_hits_total{path="/cache1", tree="1"}', values: 0+100x120}
      - {series: 'poolfs_mount_cache_misses_total{path="/cache1", tree="1"}', values: 0+1000x120}
      - {series: 'poolfs_mount_cache_evictions_total{path="/cache1", tree="1"}', values: 0+10x120}
      - {series: 'poolfs_mount_cache_eviction_age_seconds_total{path="/cache1", tree="1"}', values: 0+600x120}
      - {series: 'poolfs_mount_cache_hits_total{path="/cache2", tree="2"}', values: 0+1000x120}
      - {series: 'poolfs_mount_cache_misses_total{path="/cache2", tree="2"}', values: 0+1000x120}
      - {series: 'poolfs_mount_cache_evictions_total{path="/cache2", tree="2"}', values: 0+10x120}
      - {series: 'poolfs_mount_cache_eviction_age_seconds_total{path="/cache2", tree="2"}', values: 0+90000x120}
      - {series: 'poolfs_server_replica_redundant{member="0", instance="a"}', values: 0+0x120}
      - {series: 'poolfs_server_replica_redundant{member="1", instance="a"}', values: 1+0x120}
      - {series: 'poolfs_server_replica_redundant{member="1", instance="retired"}', values: 0+0x120}
      - {series: 'poolfs_server_replica_redundant{member="1", instance="b"}', values: 1+0x120}
      - {series: 'poolfs_server_replica_redundant{member="2", instance="a"}', values: 1+0x120}
      - {series: 'poolfs_server_replica_redundant{member="2", instance="cut-off"}', values: 0+0x120}
      - {series: 'poolfs_server_replica_partner_slow{member="0"}', values: 1+0x120}
      - {series: 'poolfs_server_replica_partner_slow{member="1"}', values: 0+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="a", instance="1"}', values: 0.1+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="b", instance="1"}', values: 0.001+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="a", instance="2"}', values: 0.1+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="b", instance="2"}', values: 0.001+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="a", instance="slow"}', values: 0.9+0x120}
      - {series: 'poolfs_mount_server_round_trip_seconds{address="b", instance="slow"}', values: 0.9+0x120}
      - {series: 'poolfs_mount_free_host_records{job="a"}', values: 5+0x120}
      - {series: 'poolfs_mount_host_records{job="a"}', values: 100+0x120}
      - {series: 'poolfs_mount_free_host_records{job="b"}', values: 50+0x120}
      - {series: 'poolfs_mount_host_records{job="b"}', values: 100+0x120}
    alert_rule_test:
      - alertname: PoolfsRedundancyLost
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: critical, member: "0"}
            exp_annotations: {summary: Member 0 would not survive a further failure; see poolfs status}
          - exp_labels: {severity: critical, member: "2"}
            exp_annotations: {summary: Member 2 would not survive a further failure; see poolfs status}
      - alertname: PoolfsReplicaSlow
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, member: "0"}
            exp_annotations: {summary: A replica of member 0 is slow or excluded; poolfs top names it}
      - alertname: PoolfsServerSlow
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, address: a}
            exp_annotations: {summary: The median host has a round-trip time of 100ms to a}
      - alertname: PoolfsFewHostRecords
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, job: a}
            exp_annotations: {summary: Only 5% of the host records are free}
      - alertname: PoolfsServerUnreachable
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: critical, server: a}
            exp_annotations: {summary: 1 hosts cannot reach a}
      - alertname: PoolfsNearlyFull
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, resource: records}
            exp_annotations: {summary: records are 96% used in the pool or in one partition; see poolfs status}
      - alertname: PoolfsMountErrors
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, errno: EIO}
            exp_annotations: {summary: System calls fail with EIO}
      - alertname: PoolfsHttpErrors
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, code: "507"}
            exp_annotations: {summary: HTTP requests fail with status 507}
      - alertname: PoolfsGrpcErrors
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, code: "8"}
            exp_annotations:
              summary: gRPC calls fail with status 8 (8 is RESOURCE_EXHAUSTED, 14 is UNAVAILABLE)
      - alertname: PoolfsHostExpired
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A host stopped sending heartbeats; see poolfs status, and if its machine has lost power, run poolfs fence POOL HOST --powered-off
      - alertname: PoolfsLowHitRate
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: info, tree: "1", path: /cache1}
            exp_annotations: {summary: Less than 20% of the lookups in cache tree /cache1 are hits}
      - alertname: PoolfsCacheTooSmall
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: info, tree: "1", path: /cache1}
            exp_annotations: {summary: Cache tree /cache1 loses entries within an hour of their last use}
      - alertname: PoolfsMixedVersions
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations: {summary: 2 versions of poolfs are running}
