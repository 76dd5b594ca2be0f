name: several-raids
description: Five overlapping raids of different sizes, shapes and regions, with mixed bitrates.
seed: 1
duration: 50s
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
  bitrates_mbps: {8: 0.2, 6: 0.5, 3: 0.3}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.0
events:
  - {at: 8s, type: raid, to: {viewers: 3000}, viewers: 180000, over: 20s, shape: front_loaded}
  - {at: 10s, type: raid, to: {viewers: 500}, viewers: 120000, over: 8s, shape: linear, viewer_weights: [30, 20, 20, 15, 2, 2, 1, 1, 6, 1, 1, 1, 0, 0]}
  - {at: 11s, type: raid, to: {rank: 4}, viewers: 150000, over: 25s, shape: linear}
  - {at: 14s, type: raid, to: {viewers: 100}, viewers: 70000, over: 6s, shape: front_loaded, viewer_weights: [1, 0, 3, 0, 1, 1, 0, 0, 0, 40, 30, 14, 5, 5]}
  - {at: 20s, type: raid, to: {viewers: 1200}, viewers: 20000, shape: step}
