name: renditions
description: Streams have three renditions. A fifth of the viewers has slow links, and the others switch. During a raid, an owner and the fullest server are killed.
seed: 1
duration: 70s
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
  lower_renditions: [0.417, 0.133]
  mean_rendition_time: 20s
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.2
events:
  - {at: 5s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 55s, shape: linear}
  - {at: 20s, type: kill, target: {role: ingest_owner, of: {viewers: 2000}}, restart_after: 10s}
  - {at: 45s, type: kill, target: {role: full_server}, restart_after: 10s}
