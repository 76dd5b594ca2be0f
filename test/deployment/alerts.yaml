# Run with: promtool test rules test/deployment/alerts.yaml
rule_files: [../../deploy/alerts.yaml]
evaluation_interval: 15s
tests:
  - name: joins are refused at servers, without a lookup
    interval: 15s
    input_series:
      - {series: 'bitlark_directory_lookups_total{outcome="refused"}', values: 0x40}
      - {series: 'bitlark_delivery_refusals_total{cause="full"}', values: 0+10x40}
      - {series: 'bitlark_delivery_admissions_total{kind="new"}', values: 0+90x40}
    alert_rule_test:
      - eval_time: 5m
        alertname: BitlarkViewersRefused
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: 10% of lookups or joins find no capacity.}}]
  - name: a refusal for a slow link is no lack of capacity
    interval: 15s
    input_series:
      - {series: 'bitlark_delivery_refusals_total{cause="slow_link"}', values: 0+10x40}
      - {series: 'bitlark_delivery_admissions_total{kind="new"}', values: 0+90x40}
    alert_rule_test: [{eval_time: 5m, alertname: BitlarkViewersRefused}]
