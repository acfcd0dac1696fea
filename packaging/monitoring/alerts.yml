# Prometheus rules. Scrape all nodes of a fleet in one job, named syntick.
groups:
  - name: syntick
    rules:
      - record: syntick:clock_offset_seconds
        expr: syntick_clock_unix_time_seconds - timestamp(syntick_clock_unix_time_seconds)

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

      - alert: SyntickShedding
        expr: |
          rate(syntick_packets_total{outcome="shed"}[1m])
          > ignoring (outcome) 0.01 * rate(syntick_packets_total{outcome="syn_answered"}[1m])
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} sheds {{ $value | humanize }} SYN/s, real players among them"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#shedding

      - alert: SyntickFlood
        expr: |
          sum by (job) (rate(syntick_packets_total{outcome=~"syn_answered|shed"}[1m]))
          > 100000 + 10 * sum by (job) (rate(syntick_completions_total{result="valid"}[1m]))
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanize }} SYN/s arrive, and few complete"
          runbook_url: file:///usr/share/doc/syntick/runbook.md#flood
