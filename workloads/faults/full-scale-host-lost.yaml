name: full-scale-host-lost
description: The events of full-scale.yaml, and then a whole machine goes silent at peak load.
seed: 1
duration: 210s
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
  - {at: 10s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 60s, shape: linear}
  - {at: 10s, type: lookups, stream: {viewers: 2000}, rate: 20000, over: 30s}
  - {at: 80s, type: pause, target: {role: ingest_owner, of: {viewers: 2000}}, for: 10s}
  - {at: 100s, type: leave, stream: {viewers: 2000}, share: 0.9, over: 10s, graceful: true}
  - {at: 125s, type: raid, to: {viewers: 1500}, viewers: 398000, over: 5s, shape: linear}
  - {at: 155s, type: partition, target: {region: 4}, for: 25s}
  - {at: 195s, type: pause, target: {role: host, count: 1}, for: 1h}
