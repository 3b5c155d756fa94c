# Alert rules for Sealcast nodes and signers. Scrape each one's /metrics under the job name "sealcast".
groups:
  - name: sealcast
    rules:
      - alert: SealcastDown
        expr: up{job="sealcast"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: SealcastNotReady
        expr: sealcast_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its peers, or hears none"
          description: Check that it has peers, and that the chain feed is running.
      - alert: SealcastSlotsStopped
        expr: changes(sealcast_slot[2m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No slot has ended at {{ $labels.instance }}"
          description: The chain feed has probably stopped.
      - alert: SealcastOwnVotesLeftOut
        expr: increase(sealcast_own_votes_left_out_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Votes of {{ $labels.instance }} were confirmed by no peer within their slot"
          description: The node's log and page give the reason. `sealcast doctor` names the fix.
      - alert: SealcastMissedDuties
        expr: increase(sealcast_missed_duties_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Validators of {{ $labels.instance }} had a duty and cast no vote"
          description: Check that their validator client or signer runs. The node's page lists them.
      - alert: SealcastLastVoteNotNoted
        expr: sealcast_signer_note_unwritable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can note its last vote nowhere outside its data folder"
          description: If that folder is lost, a wrong clock can cause a double vote. The log names the fix.
      - alert: SealcastOwnVotesLate
        expr: increase(sealcast_own_votes_late_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Votes of {{ $labels.instance }} were late: {{ $labels.reason }}"
          description: The node's log says where the time went.
      - alert: SealcastVotesNotInBlocks
        expr: increase(sealcast_own_votes_not_in_blocks_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Votes of {{ $labels.instance }} are not reaching the chain's blocks"
          description: Check the beacon node's peers, and that batching is off and votes are handed over.
      - alert: SealcastFewPeers
        expr: sealcast_peers < 3
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} peers"
          description: Check the firewall and the node's address on the roster. A network of under four nodes needs a lower limit.
      - alert: SealcastSilentPeers
        expr: sealcast_silent_peers / (sealcast_silent_peers + sealcast_peers) > 1 / 3
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Many peers of {{ $labels.instance }} do not answer"
          description: The node's page lists them. `sealcast doctor` names the fix.
      - alert: SealcastShortOfCpu
        expr: sealcast_own_lag_seconds >= 0.06
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Slow signature checks at {{ $labels.instance }} add {{ $value | humanizeDuration }} to each hop"
          description: Give the node more CPU, or move other work off its machine.
      - alert: SealcastClockSkewed
        expr: abs(sealcast_clock_skew_seconds) > 0.25
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} ahead of its peers'"
          description: Delivery is promised only within 250 ms. Check time synchronisation.
      - alert: SealcastSlowDisk
        expr: histogram_quantile(0.9, rate(sealcast_disk_sync_seconds_bucket[5m])) > 0.128
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The signing record of {{ $labels.instance }} syncs slowly"
          description: Every vote waits for it. Move data_dir to a faster disk.
      - alert: SealcastSignerRefuses
        expr: increase(sealcast_votes_not_signed_total{reason!="barred"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The signer of {{ $labels.instance }} is not voting: {{ $labels.reason }}"
          description: The log has the reason in words. "disk" means that its record cannot be written.
      - alert: SealcastNoBeaconNode
        expr: sealcast_beacon_nodes_usable == 0 and sealcast_beacon_nodes_unusable > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} can use none of its beacon nodes, so its validators do not vote"
          description: The log says what is wrong with each.
      - alert: SealcastKeysWithheld
        expr: sealcast_signer_keys{state="withheld"} > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} keys of {{ $labels.instance }} do not sign"
          description: They were seen voting elsewhere, have left with an export, or could not be deleted. The log says which.
      - alert: SealcastKeysStillWatched
        expr: sealcast_signer_keys{state="watching"} > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} keys of {{ $labels.instance }} have been waiting for an hour"
          description: The log says why epochs could not be watched.
      - alert: SealcastNobodyProposes
        expr: sealcast_signer_keys_without_client > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} keys of {{ $labels.instance }} vote, but no validator client proposes their blocks"
          description: Run a validator client through the signer's --signing-api.
      - alert: SealcastLowCoverage
        expr: avg_over_time(sealcast_slot_coverage_ratio[2m]) < 2 / 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds less than two thirds of the votes that it expects"
          description: If other nodes hold more, this one is cut off. If not, many validators are offline.
      - alert: SealcastUpgradeDue
        expr: sealcast_upgrade_deadline_timestamp_seconds > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} counts no vote from {{ $value | humanizeTimestamp }} on, unless it is upgraded"
          description: "`sealcast doctor` names the version of the wire that the new release must speak."
      - alert: SealcastOverloaded
        expr: increase(sealcast_dropped_requests_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is refusing requests for lack of CPU"
      - alert: SealcastEquivocation
        expr: increase(sealcast_equivocations_total[10m]) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} holds evidence that a validator signed twice"
