# Alert rules for signers that run apart, besides those in alerts.yml.
groups:
  - name: sealcast-signer
    rules:
      - alert: SealcastSignerHasNoNode
        expr: max without (node) (sealcast_signer_node_connected) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} reaches none of its nodes"
      - alert: SealcastSignerLosesVotes
        expr: increase(sealcast_signer_votes_missed_total[5m]) > 0 or increase(sealcast_signer_node_refusals_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Votes of the signer {{ $labels.instance }} were signed too late, or refused"
          description: The log has the reason in words.
