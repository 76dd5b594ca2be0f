name: kill-and-pause
description: After a raid, the owner of its stream is killed, and then the fullest server is paused.
seed: 3
duration: 60s
fleet: {regions: 14, servers: 1200, server_capacity_mbps: 25000}
background:
  streams: 60000
  viewers: 2000000
  zipf_exponent: 1.1
  max_stream_viewers: 150000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.01
events:
  - {at: 3s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 10s, shape: linear}
  - {at: 15s, type: kill, target: {role: ingest_owner, of: {viewers: 2000}}, restart_after: 8s}
  - {at: 38s, type: pause, target: {role: full_server}, for: 10s}
