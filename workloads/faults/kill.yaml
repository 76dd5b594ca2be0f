name: kill
description: During a raid, an owner, a backup, a replica source, the fullest server and a directory node are killed and restarted.
seed: 1
duration: 140s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
background:
  streams: 60000
  viewers: 2600000
  zipf_exponent: 1.1
  max_stream_viewers: 150000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.0
events:
  - {at: 5s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 125s, shape: linear}
  - {at: 20s, type: kill, target: {role: ingest_owner, of: {viewers: 2000}}, restart_after: 10s}
  - {at: 45s, type: kill, target: {role: ingest_backup, of: {viewers: 2000}}, restart_after: 10s}
  - {at: 70s, type: kill, target: {role: replica_source, of: {viewers: 2000}}, restart_after: 10s}
  - {at: 95s, type: kill, target: {role: full_server}, restart_after: 10s}
  - {at: 120s, type: kill, target: {role: directory, region: 0, count: 1}, restart_after: 10s}
