name: distant-backup
description: All regions are 300 ms apart, and so is each backup from its owner. During a raid, an owner and then a backup are killed.
seed: 1
duration: 90s
fleet: {regions: 3, servers: 1200, server_capacity_mbps: 25000}
background:
  streams: 60000
  viewers: 2600000
  zipf_exponent: 1.1
  max_stream_viewers: 150000
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
events:
  - {at: 0s, type: link_delay, regions: [0, 1], rtt: 300ms, for: 1h}
  - {at: 0s, type: link_delay, regions: [0, 2], rtt: 300ms, for: 1h}
  - {at: 0s, type: link_delay, regions: [1, 2], rtt: 300ms, for: 1h}
  - {at: 5s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 75s, shape: linear}
  - {at: 35s, type: kill, target: {role: ingest_owner, of: {viewers: 2000}}, restart_after: 10s}
  - {at: 65s, type: kill, target: {role: ingest_backup, of: {viewers: 2000}}, restart_after: 10s}
