# Prometheus alert rules for one Windhover fleet, scraped as the job "windhover". docs/operations.md says what to do
# about each. "page" means that a promise is being broken or is about to be; "ticket" can wait for the morning.
groups:
  - name: windhover-connections-stay-on-their-backends
    rules:
      - alert: WindhoverNoReadyBalancer
        expr: (sum(hover_balancer_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: No balancer is taking traffic.}
      - alert: WindhoverLookupsOverloaded
        expr: rate(hover_balancer_drops_total{reason="queue_full"}[2m]) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} drops packets that are waiting for a lookup."}
      - alert: WindhoverGateCannotOpen
        expr: rate(hover_gate_drops_total{reason="not_opened"}[2m]) > 0 and on (instance) hover_gate_listening == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} answers phones, but its kernel opens no socket for some."}
      - alert: WindhoverFlowKeysDiffer
        expr: count(count by (fingerprint) ({__name__=~"hover_.+_key_info", use="flow"})) > 1
        labels: {severity: page}
        annotations: {summary: "Nodes have different flow keys, so they disagree about every packet."}
      - alert: WindhoverControlKeyRefused
        expr: |
          count by (fingerprint) ({__name__=~"hover_.+_key_info", use="accepts"})
            < scalar(count({__name__=~"hover_.+_key_info", use="signs"}))
          and on (fingerprint) {__name__=~"hover_.+_key_info", use="signs"}
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some nodes sign with the key {{ $labels.fingerprint }}, which others refuse."}

  - name: windhover-drains-end-on-time
    rules:
      - alert: WindhoverDrainingBackendAccepts
        expr: hover_gate_accepting == 1 and hover_gate_draining == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is draining, but takes new connections."}
      - alert: WindhoverDrainOverdue
        expr: hover_gate_drain_overdue_seconds > 15 and hover_gate_connections > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} holds connections past its drain deadline."}

  - name: windhover-recoveries-are-looked-at
    rules:
      - alert: WindhoverPoolFull
        expr: max(hover_controller_full_pools) > 0
        labels: {severity: page}
        annotations: {summary: "Every backend is at its cap, so new connections go unanswered."}
      - alert: WindhoverPoolEmptied
        expr: max(hover_controller_emptied_pools) > 0
        labels: {severity: page}
        annotations: {summary: "Drains that turned up after a recovery have left no backend active."}
      - alert: WindhoverDrainHeld
        expr: max(hover_controller_held_backends) > 0 or max(hover_controller_held_services) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} drains or removals turned up after a recovery, and wait to be repeated."}
      - alert: WindhoverIdContested
        expr: max(hover_controller_contested_ids) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} backends have connections under an id that two histories gave out."}
      - alert: WindhoverCopyRefused
        expr: max(hover_controller_refused_copies) > 0
        labels: {severity: ticket}
        annotations: {summary: "A node offered a backend set that is too old to be joined in."}

  - name: windhover-failures-are-steered-round
    rules:
      - alert: WindhoverNodeDown
        expr: up{job="windhover"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      # The least of the controllers' counts, since one of them may itself be cut off.
      - alert: WindhoverClientsWaiting
        expr: min(hover_controller_waiting_clients) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ printf "%.0f" $value }} clients wait on silent backends.
            {{- with query "bottomk(1, hover_controller_unevicted_backends)" }}{{ with first . }}
            Not evicted, since {{ .Labels.why }}. If those hosts are dead, run: {{ .Labels.command }}{{ end }}{{ end }}
      - alert: WindhoverBackendEvicted
        expr: max(hover_controller_evicted_backends) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} backends were evicted, and have not come back."}
      - alert: WindhoverBackendsUnhealthy
        expr: |
          min(sum by (instance) (hover_controller_unhealthy_backends))
            > 0.1 * max(hover_controller_backends{state="active"})
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} active backends, over a tenth, take no new connections."}
      - alert: WindhoverPortUnserved
        expr: max by (port, family) (hover_controller_serving_backends) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No backend serves port {{ $labels.port }} over {{ $labels.family }}."}
      - alert: WindhoverServiceUnserved
        expr: max by (service) (hover_controller_service_backends) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No backend serves one of the ports of the service {{ $labels.service }}."}
      - alert: WindhoverNoBackend
        expr: rate(hover_balancer_drops_total{reason="no_backend"}[2m]) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} finds no backend for new connections."}
      - alert: WindhoverBalancerCannotForward
        expr: hover_balancer_fault == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} withdraws if its peers do better: {{ $labels.reason }}."}
      - alert: WindhoverBalancerNotRouted
        expr: hover_balancer_routed == 0 and hover_balancer_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} wants traffic, but no router sends to it."}
      - alert: WindhoverSickPath
        expr: hover_balancer_sick_path > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} loses packets to {{ $labels.backend }}. Its remedy: {{ $labels.remedy }}."}
      - alert: WindhoverRepliesRelayed
        expr: hover_gate_reply_relays > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} loses its {{ $labels.family }} replies, and sends them through balancers."}
      - alert: WindhoverPhonesNotServed
        expr: max_over_time(hover_gate_unserved{reason=~"unanswered|dropping|hanging_up|slow"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} fails new connections ({{ $labels.reason }}), and gets them only on trial."}
      - alert: WindhoverBalancerDetours
        expr: hover_balancer_detoured_backends > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} reaches {{ $value }} backends only through a peer."}

  - name: windhover-changes-reach-every-balancer
    rules:
      - alert: WindhoverNoQuorum
        expr: (max(hover_controller_quorum) or vector(0)) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The backend set cannot be changed, drains run over, and a backend that boots may get no clients."}
      - alert: WindhoverControllerNotVoting
        expr: hover_controller_quorum == 0 and on () max(hover_controller_quorum) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The etcd member of {{ $labels.instance }} is in no quorum, so changes are on one disk fewer."}
      - alert: WindhoverBalancerBehind
        expr: min by (balancer) (hover_controller_balancer_lag_seconds and on (instance) hover_controller_quorum == 1) > 3
        labels: {severity: page}
        annotations: {summary: "{{ $labels.balancer }} has lacked a change for over 3 seconds."}

  - name: windhover-shares-follow-weights
    rules:
      # New connections for each unit of weight, on backends that have served unchanged for the whole window.
      - record: hover:opened_per_weight:increase10m
        expr: |
          increase(hover_gate_opened_connections_total[10m]) / (hover_gate_weight > 0)
            and min_over_time(hover_gate_accepting[10m]) == 1
            and changes(hover_gate_weight[10m]) == 0
            and hover_gate_accepting offset 10m == 1
      # Below 2,500 connections, chance alone could make the difference. Backends of different pools cannot be compared.
      - alert: WindhoverShareOff
        expr: |
          abs(hover:opened_per_weight:increase10m / scalar(quantile(0.5, hover:opened_per_weight:increase10m)) - 1) > 0.1
            and hover_gate_weight * scalar(quantile(0.5, hover:opened_per_weight:increase10m)) >= 2500
            unless on () hover_controller_balances_by_load == 1
            unless on () hover_controller_pool_connections
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is over 10% off its share of new connections."}
