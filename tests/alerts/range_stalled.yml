# Run by .ci/suites/dashboard. Node 3 is cut off in each case, and has replicas in the copysets 1,2,3 and 3,4,5.
rule_files: [../../deploy/prometheus-alerts.yml]
evaluation_interval: 30s
tests:
  - name: a copyset whose other members are down is stalled, although another copyset serves
    interval: 1m
    input_series:
      - { series: 'epochkv_node_info{instance="1", node="1"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="1"}', values: 1x2 }
      - { series: 'epochkv_node_info{instance="2", node="2"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="2"}', values: 1x2 }
      - { series: 'epochkv_node_info{instance="3", node="3"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="3"}', values: 0x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="1"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="2"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="4"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="5"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="1,2,3", node="1"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="1,2,3", node="2"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="3,4,5", node="4"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="3,4,5", node="5"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="EpochkvRangeStalled", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{node="4"}', value: 1 }
          - { labels: '{node="5"}', value: 1 }

  - name: one ready member of each copyset rules out a stall
    interval: 1m
    input_series:
      - { series: 'epochkv_node_info{instance="1", node="1"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="1"}', values: 1x2 }
      - { series: 'epochkv_node_info{instance="3", node="3"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="3"}', values: 0x2 }
      - { series: 'epochkv_node_info{instance="4", node="4"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="4"}', values: 0x2 }
      - { series: 'epochkv_node_info{instance="5", node="5"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="5"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="1"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="2"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="4"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="5"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="1,2,3", node="1"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="1,2,3", node="2"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="3,4,5", node="4"}', values: 1x2 }
      - { series: 'epochkv_missing_member{instance="3", copyset="3,4,5", node="5"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="EpochkvRangeStalled", alertstate="firing"})
        eval_time: 2m
        exp_samples: []

  - name: a node of release 0.4.0 reports a stall if no peer is ready
    interval: 1m
    input_series:
      - { series: 'epochkv_node_info{instance="3", node="3"}', values: 1x2 }
      - { series: 'epochkv_ready{instance="3"}', values: 0x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="1"}', values: 1x2 }
      - { series: 'epochkv_problem{instance="3", kind="no-majority", node="2"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="EpochkvRangeStalled", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{node="1"}', value: 1 }
          - { labels: '{node="2"}', value: 1 }
