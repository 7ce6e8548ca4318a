# Prometheus alert rules for nodes that are scraped as the job "vlake". See docs/deployment.md.
groups:
  - name: vlake
    rules:
      - alert: VlakeNodeDown
        expr: up{job="vlake"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      # A pod that cannot be scheduled leaves service discovery, and so has no series `up`.
      - alert: VlakeRoleMissing
        expr: >-
          absent(vlake_node_role{job="vlake", role="query"})
          or absent(vlake_node_role{job="vlake", role="ingest"})
          or absent(vlake_node_role{job="vlake", role="index"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node has the role {{ $labels.role }}."
      - alert: VlakeNodeDegraded
        expr: vlake_node_degraded == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stalls or has a slow cache disk. Replace its machine."
      - alert: VlakeMembersUnreachable
        expr: vlake_cluster_unreachable_members > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the peer port of {{ $value }} nodes."
      - alert: VlakeServerErrors
        expr: >-
          sum by (job) (rate(vlake_http_request_seconds_count{route!="GET /readyz", status=~"5.."}[5m]))
          / sum by (job) (rate(vlake_http_request_seconds_count{route!~"GET /(healthz|readyz|metrics)"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls get a 5xx status."
      - alert: VlakeSearchesSlow
        expr: histogram_quantile(0.99, sum by (job, table, le) (rate(vlake_table_search_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of searches of {{ $labels.table }} is {{ $value | humanizeDuration }}. See the log of slow searches."
      - alert: VlakeSearchesRefused
        expr: sum by (job, reason) (rate(vlake_query_refusals_total[5m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Searches get 429 for lack of {{ $labels.reason }}. Add query nodes."
      - alert: VlakeRecallLow
        expr: >-
          (avg by (job, table) (vlake_query_measured_recall) < 0.95
          or min by (job, table) (vlake_query_audited_recall) < 0.95)
          unless max by (job, table) (vlake_table_exists) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The recall of sampled searches of {{ $labels.table }} is {{ $value | humanize }}."
      - alert: VlakeIndexLagging
        expr: max by (job, table) (vlake_table_index_lag_seconds) > 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The index of {{ $labels.table }} is {{ $value | humanizeDuration }} behind. Index nodes are down or too few."
      - alert: VlakeIndexingFails
        expr: sum by (job) (increase(vlake_indexer_failures_total[15m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Index work keeps failing. See the logs of the index nodes."
      - alert: VlakeBuildMissedRecall
        expr: increase(vlake_indexer_recall_misses_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A build on {{ $labels.instance }} has missed the recall target. See recall in the status of the tables."
      - alert: VlakeIndexRepaired
        expr: increase(vlake_indexer_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged index object. Run vlake verify."
      - alert: VlakeGarbageCollectionFails
        expr: sum by (job) (increase(vlake_gc_failures_total[1h])) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection keeps failing, so the store grows and no purge ends."
      - alert: VlakeStoreErrors
        expr: >-
          sum by (job, instance) (rate(vlake_store_errors_total[5m]))
          / sum by (job, instance) (rate(vlake_store_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the store requests of {{ $labels.instance }} fail."
      - alert: VlakeTokenFileInvalid
        expr: vlake_token_file_invalid == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reload --token-file, so revoked tokens still work."
