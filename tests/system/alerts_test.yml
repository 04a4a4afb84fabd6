# For `promtool test rules`: a healthy fleet raises no alert, and each fault raises its own. Samples are a minute apart.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy fleet in a deploy and in the middle of a key rotation, but for one controller
    interval: 1m
    input_series:
      - {series: 'up{job="windhover",instance="g1"}', values: 1x10 0x3 1x20}
      - {series: 'hover_balancer_ready{instance="b1"}', values: 1x30}
      - {series: 'hover_balancer_detoured_backends{instance="b1"}', values: 0x30}
      - {series: 'hover_balancer_drops_total{instance="b1",reason="over_budget"}', values: 0+1000000x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="flow",fingerprint="f"}', values: 1x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="signs",fingerprint="old"}', values: 1x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="accepts",fingerprint="old"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="flow",fingerprint="f"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="signs",fingerprint="old"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="accepts",fingerprint="old"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="accepts",fingerprint="new"}', values: 1x30}
      - {series: 'hover_controller_quorum{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_backends{instance="c1",state="active"}', values: 100x30}
      - {series: 'hover_controller_unhealthy_backends{instance="c1",health="silent"}', values: 2x30}
      - {series: 'hover_controller_balancer_lag_seconds{instance="c1",balancer="b1"}', values: 0.1x30}
      - {series: 'hover_controller_serving_backends{instance="c1",port="443",family="ipv6"}', values: 98x30}
      # This controller is cut off, and believes the worst.
      - {series: 'hover_controller_quorum{instance="c2"}', values: 0x30}
      - {series: 'hover_controller_serving_backends{instance="c2",port="443",family="ipv6"}', values: 0x30}
      - {series: 'hover_controller_waiting_clients{instance="c1"}', values: 0x30}
      - {series: 'hover_controller_waiting_clients{instance="c2"}', values: 500000x30}
      - {series: 'hover_controller_unhealthy_backends{instance="c2",health="silent"}', values: 100x30}
      - {series: 'hover_gate_weight{instance="g1"}', values: 1x30}
      - {series: 'hover_gate_weight{instance="g2"}', values: 2x30}
      - {series: 'hover_gate_weight{instance="g3"}', values: 1x15 0x3 1x10}
      - {series: 'hover_gate_accepting{instance="g1"}', values: 1x30}
      - {series: 'hover_gate_accepting{instance="g2"}', values: 1x30}
      - {series: 'hover_gate_accepting{instance="g3"}', values: 1x15 0x3 1x10}
      - {series: 'hover_gate_listening{instance="g3"}', values: 1x16 0 1x12}
      - {series: 'hover_gate_drops_total{instance="g3",reason="not_opened"}', values: 0x16 4x13}
      - {series: 'hover_gate_draining{instance="g3"}', values: 0x15 1x3 0x10}
      - {series: 'hover_gate_opened_connections_total{instance="g1"}', values: 0+1000x30}
      - {series: 'hover_gate_opened_connections_total{instance="g2"}', values: 0+2050x30}
      - {series: 'hover_gate_opened_connections_total{instance="g3"}', values: 0+1000x15 15000x3 0+1000x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{alertname="WindhoverControllerNotVoting",instance="c2"}', value: 1}]

  - name: a fleet with every fault
    interval: 1m
    input_series:
      - {series: 'up{job="windhover",instance="g9"}', values: 0x30}
      - {series: 'hover_balancer_ready{instance="b1"}', values: 0x30}
      - {series: 'hover_balancer_detoured_backends{instance="b1"}', values: 3x30}
      - {series: 'hover_gate_reply_relays{instance="g1",family="ipv4"}', values: 2x30}
      - {series: 'hover_gate_unserved{instance="g2",reason="hanging_up"}', values: 1x30}
      - {series: 'hover_balancer_sick_path{instance="b1",backend="g1",remedy="split"}', values: 1x30}
      - {series: 'hover_balancer_routed{instance="b1"}', values: 0x30}
      - {series: 'hover_balancer_fault{instance="b1",reason="forwarding is off"}', values: 1x30}
      - {series: 'hover_balancer_drops_total{instance="b1",reason="queue_full"}', values: 0+10x30}
      - {series: 'hover_balancer_drops_total{instance="b1",reason="no_backend"}', values: 0+10x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="flow",fingerprint="f"}', values: 1x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="signs",fingerprint="new"}', values: 1x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="accepts",fingerprint="new"}', values: 1x30}
      - {series: 'hover_balancer_key_info{instance="b1",use="accepts",fingerprint="old"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="flow",fingerprint="other"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="signs",fingerprint="old"}', values: 1x30}
      - {series: 'hover_gate_key_info{instance="g1",use="accepts",fingerprint="old"}', values: 1x30}
      - {series: 'hover_controller_quorum{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_backends{instance="c1",state="active"}', values: 100x30}
      - {series: 'hover_controller_unhealthy_backends{instance="c1",health="silent"}', values: 11x30}
      - {series: 'hover_controller_serving_backends{instance="c1",port="443",family="ipv6"}', values: 0x30}
      - {series: 'hover_controller_balancer_lag_seconds{instance="c1",balancer="b1"}', values: 3.5x30}
      - {series: 'hover_controller_service_backends{instance="c1",service="media"}', values: 0x30}
      - {series: 'hover_controller_full_pools{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_emptied_pools{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_held_backends{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_contested_ids{instance="c1"}', values: 1x30}
      - {series: 'hover_controller_refused_copies{instance="c1"}', values: 1x30}
      - {series: 'hover_gate_drops_total{instance="g1",reason="not_opened"}', values: 0+1x30}
      - {series: 'hover_gate_listening{instance="g1"}', values: 1x30}
      - {series: 'hover_gate_weight{instance="g1"}', values: 1x30}
      - {series: 'hover_gate_weight{instance="g2"}', values: 1x30}
      - {series: 'hover_gate_weight{instance="g3"}', values: 2x30}
      - {series: 'hover_gate_accepting{instance="g1"}', values: 1x30}
      - {series: 'hover_gate_accepting{instance="g2"}', values: 1x30}
      - {series: 'hover_gate_accepting{instance="g3"}', values: 1x30}
      - {series: 'hover_gate_opened_connections_total{instance="g1"}', values: 0+1000x30}
      - {series: 'hover_gate_opened_connections_total{instance="g2"}', values: 0+1000x30}
      - {series: 'hover_gate_opened_connections_total{instance="g3"}', values: 0+1700x30}
      - {series: 'hover_gate_accepting{instance="g4"}', values: 1x30}
      - {series: 'hover_gate_draining{instance="g4"}', values: 1x30}
      - {series: 'hover_gate_drain_overdue_seconds{instance="g4"}', values: 20x30}
      - {series: 'hover_gate_connections{instance="g4"}', values: 5x30}
    promql_expr_test:
      - expr: 'sum by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="WindhoverNoReadyBalancer"}', value: 1}
          - {labels: '{alertname="WindhoverLookupsOverloaded",instance="b1"}', value: 1}
          - {labels: '{alertname="WindhoverGateCannotOpen",instance="g1"}', value: 1}
          - {labels: '{alertname="WindhoverFlowKeysDiffer"}', value: 1}
          - {labels: '{alertname="WindhoverControlKeyRefused"}', value: 1}
          - {labels: '{alertname="WindhoverDrainingBackendAccepts",instance="g4"}', value: 1}
          - {labels: '{alertname="WindhoverDrainOverdue",instance="g4"}', value: 1}
          - {labels: '{alertname="WindhoverNodeDown",instance="g9"}', value: 1}
          - {labels: '{alertname="WindhoverBackendsUnhealthy"}', value: 1}
          - {labels: '{alertname="WindhoverPortUnserved"}', value: 1}
          - {labels: '{alertname="WindhoverPoolFull"}', value: 1}
          - {labels: '{alertname="WindhoverPoolEmptied"}', value: 1}
          - {labels: '{alertname="WindhoverServiceUnserved"}', value: 1}
          - {labels: '{alertname="WindhoverDrainHeld"}', value: 1}
          - {labels: '{alertname="WindhoverIdContested"}', value: 1}
          - {labels: '{alertname="WindhoverCopyRefused"}', value: 1}
          - {labels: '{alertname="WindhoverNoBackend",instance="b1"}', value: 1}
          - {labels: '{alertname="WindhoverBalancerCannotForward",instance="b1"}', value: 1}
          - {labels: '{alertname="WindhoverSickPath",instance="b1"}', value: 1}
          - {labels: '{alertname="WindhoverRepliesRelayed",instance="g1"}', value: 1}
          - {labels: '{alertname="WindhoverPhonesNotServed",instance="g2"}', value: 1}
          - {labels: '{alertname="WindhoverBalancerDetours",instance="b1"}', value: 1}
          - {labels: '{alertname="WindhoverBalancerBehind"}', value: 1}
          - {labels: '{alertname="WindhoverShareOff",instance="g3"}', value: 1}

  - name: the page about silent backends says how many clients wait, why, and what to run
    interval: 1m
    input_series:
      - {series: 'hover_controller_waiting_clients{instance="c1"}', values: 33000000x40}
      - {series: 'hover_controller_evicted_backends{instance="c1"}', values: 2x40}
      - series: >-
          hover_controller_unevicted_backends{instance="c1",reason="off",why="eviction is off",command="hover backend
          remove --force --zone=west"}
        values: 600x40
    alert_rule_test:
      - alertname: WindhoverClientsWaiting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: >-
                33000000 clients wait on silent backends. Not evicted, since eviction is off. If those hosts are dead,
                run: hover backend remove --force --zone=west
      - alertname: WindhoverBackendEvicted
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "2 backends were evicted, and have not come back."}

  - name: no router sends to a ready balancer
    interval: 1m
    input_series:
      - {series: 'hover_balancer_ready{instance="b1"}', values: 1x6}
      - {series: 'hover_balancer_routed{instance="b1"}', values: 0x6}
    promql_expr_test:
      - expr: 'sum by (alertname) (ALERTS{alertstate="firing",instance="b1"})'
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="WindhoverBalancerNotRouted"}', value: 1}

  - name: no controller answers at all
    interval: 1m
    input_series:
      - {series: 'hover_balancer_ready{instance="b1"}', values: 1x5}
    promql_expr_test:
      - expr: 'sum by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples: [{labels: '{alertname="WindhoverNoQuorum"}', value: 1}]
