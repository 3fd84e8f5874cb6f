# Sends the alerts of alerts.yml to PagerDuty. Put the integration keys of two of its services in the files named here, or use any
# other receiver that Alertmanager has. docs/monitoring.md says how to check that a page arrives.
route:
  receiver: pager # So that an alert without a severity wakes somebody.
  group_by: [alertname]
  group_wait: 5s
  group_interval: 1m
  repeat_interval: 1h
  routes:
    - matchers: [severity="ticket"]
      receiver: tickets
      repeat_interval: 24h

receivers:
  - name: pager
    pagerduty_configs:
      - routing_key_file: /etc/meridian/pager.key
        severity: critical
        description: &description '{{ .GroupLabels.alertname }}: {{ (index .Alerts 0).Annotations.summary }}'
  - name: tickets
    pagerduty_configs:
      - routing_key_file: /etc/meridian/tickets.key
        severity: warning
        description: *description
