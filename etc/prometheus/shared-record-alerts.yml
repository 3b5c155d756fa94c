# Alert rules for signers and nodes with a shared record, besides those in alerts.yml and signer-alerts.yml.
groups:
  - name: sealcast-shared-record
    rules:
      - alert: SealcastSignerCannotCarryOn
        expr: sealcast_shared_record_ready == 0
        # A restart with --watch-epochs 2 takes up to 26 minutes on Ethereum.
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} would not vote if the other signers of its record stopped"
          description: Its /health, or its log, gives the reason. Do not restart the others meanwhile.
      - alert: SealcastRecordMemberDown
        expr: sealcast_shared_record_member_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write to the member {{ $labels.member }} of its record's store"
          description: All votes stop if most members are lost. `sealcast doctor --config` says why it is down.
