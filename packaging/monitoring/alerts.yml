# Prometheus rules. Scrape all nodes of a fleet in one job, named syntick, and `syntick watch` in another.
groups:
  - name: syntick
    rules:
      - record: syntick:clock_offset_seconds
        expr: syntick_clock_unix_time_seconds - timestamp(syntick_clock_unix_time_seconds)

      # A completion passes a filter and then reaches a server, so the roles are compared and never added.
      # A filter also counts those of probes, which have two packets each and mostly open no connection.
      - record: syntick:completions:rate2m
        expr: |
          max by (job) (sum by (job, role) (
            (
              rate(syntick_completions_total{result="valid"}[2m])
              - on (job, instance) rate(syntick_probe_packets_total[2m]) / 2
              and on (job, instance) syntick_build_info{role="filter"}
              or on (job, instance) rate(syntick_completions_total{result="valid"}[2m])
            ) * on (job, instance) group_left (role) syntick_build_info
          ))

      - alert: SyntickNodeNotReady
        expr: |
          syntick_ready == 0 or up{job="syntick"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#node-not-ready

      - alert: SyntickClockMarginLow
        expr: |
          max by (job) (syntick:clock_offset_seconds) - min by (job) (syntick:clock_offset_seconds)
          > 0.6 * min by (job) (syntick_clock_max_skew_seconds)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The clocks are {{ $value | humanizeDuration }} apart, over 60% of the allowed skew"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#bad-clock

      - alert: SyntickKeyringStale
        expr: |
          syntick_keyring_read_age_seconds > 60
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} last read its keyring {{ $value | humanizeDuration }} ago"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#keyring-source-down

      - alert: SyntickKeyMismatch
        expr: |
          count by (job, fingerprint) (syntick_key_info)
          < on (job) group_left count by (job) (syntick_key_info{state="active"})
          and count by (job, fingerprint) (syntick_key_info{state="active"})
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Key {{ $labels.fingerprint }} issues cookies that only {{ $value }} nodes accept"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#key-mismatch

      - alert: SyntickRotationUnfinished
        expr: |
          count by (job, fingerprint) (syntick_key_info{state="previous"})
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The previous key {{ $labels.fingerprint }} is still valid on {{ $value }} nodes"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#rotation-unfinished

      - alert: SyntickPeerMissing
        expr: |
          syntick_directory_problems > 0
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} lacks a peer's feed, so moved sessions may stall, or a filter cannot screen"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#peer-missing

      - alert: SyntickReloadFailed
        expr: |
          syntick_reload_failed == 1
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refused its configuration file and keeps its previous options"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#reload-refused

      - alert: SyntickServerXdpInactive
        expr: |
          syntick_xdp_active == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has xdp = true, but handles floods without XDP"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#shedding

      # The next two have no `for`: a pulse is over in 30 s.
      - alert: SyntickShedding
        expr: |
          rate(syntick_packets_total{outcome="shed"}[2m])
          > ignoring (outcome) 0.01 * rate(syntick_packets_total{outcome="syn_answered"}[2m])
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} sheds {{ $value | humanize }} SYN/s, real players among them"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#shedding

      # A flood of completed handshakes is no flood to a node, and a limit that is too low refuses players.
      - alert: SyntickSourcesRefused
        expr: |
          sum by (job, instance) (rate(syntick_packets_total{outcome=~"source_limited|blocked_source"}[2m])) > 100
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} SYN/s of limited or blocked sources"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#other-floods

      # A node reports a flood's peak until 5 minutes after its end. The second half covers a node that has
      # restarted since.
      - alert: SyntickFlood
        expr: |
          max by (job, kind, service) (sum by (job, kind, service, role) (
            syntick_flood_peak_rate * on (job, instance) group_left (role) syntick_build_info
          ))
          or on (job) (
            sum by (job) (rate(syntick_packets_total{outcome=~"syn_answered|shed"}[2m]))
            > 100000 + 10 * syntick:completions:rate2m
          )
        labels:
          severity: warning
        annotations:
          summary: >-
            {{ or $labels.kind "syn" }} flood on {{ or $labels.service "a service" }}:
            {{ $value | humanize }} packets/s
          runbook_url: file:///usr/share/doc/syntick/runbook.md#flood

      # First for one server, then for the fleet, whose servers may never see what the filters pass.
      - alert: SyntickConnectionsFailing
        expr: |
          (
            rate(syntick_completions_total{result="valid"}[2m]) > 1
            > ignoring (result) 2 * rate(syntick_connections_opened_total[2m])
          )
          or on (job) (
            syntick:completions:rate2m > 1
            unless syntick:completions:rate2m <= 2 * sum by (job) (
              rate(syntick_connections_opened_total[2m]) or rate(syntick_connections_accepted_total[2m])
            )
          )
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: >-
            {{ $value | humanize }} handshakes/s complete, but {{ or $labels.instance "the fleet" }} opens
            fewer than half of them
          runbook_url: file:///usr/share/doc/syntick/runbook.md#players-cannot-connect

      # Of two instances of `syntick watch`, one is enough.
      - alert: SyntickWatchDown
        expr: |
          absent(timestamp(syntick_watch_last_poll_timestamp_seconds) - syntick_watch_last_poll_timestamp_seconds < 30)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No `syntick watch` is polling, so nothing ejects a faulty filter or delivers the keyring"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#watch-down

      - alert: SyntickWatchCannotVerify
        expr: |
          min(syntick_watch_cut_off) == 1 or max(syntick_watch_probes_available) == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "`syntick watch` cannot reach most servers, or its probes cannot take the players' path"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#watch-down

      - alert: SyntickRouteCommandsFailing
        expr: |
          min(syntick_watch_route_commands_failing) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "`syntick watch` cannot run its route commands, so a faulty or absent filter goes unnoticed"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#watch-down

      # The range covers the trials in which an ejected filter is briefly back in the path.
      - alert: SyntickFilterEjected
        expr: |
          max by (node) (max_over_time(syntick_watch_filter_route{state="ejected"}[2m])) == 1
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} was ejected from the path"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#filter-out-of-the-path

      - alert: SyntickFilterAbsent
        expr: |
          max by (node) (syntick_watch_filter_route{state="absent"}) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} announces no route, and `syntick remove` did not remove it"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#filter-out-of-the-path

      - alert: SyntickProbesFailing
        expr: |
          max by (node) (syntick_watch_node_failing) == 1 or on () max(syntick_watch_probes_failing) == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: 'Handshakes through {{ or $labels.node "the router" }} fail'
          runbook_url: file:///usr/share/doc/syntick/runbook.md#players-cannot-connect
