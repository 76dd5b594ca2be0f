name: raid-owner-partitioned
description: The owner of the raided stream is cut off early in a 15 s raid. It stays in the entry lists, and viewers still reach it.
seed: 1
duration: 30s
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
  - {at: 10s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 15s, shape: linear}
  - {at: 11s, type: partition, target: {role: ingest_owner, of: {viewers: 2000}}, for: 15s}
