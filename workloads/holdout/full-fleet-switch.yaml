name: full-fleet-switch
description: With 81% of the capacity reserved for viewers, the second stream sends its audience to a small one.
seed: 1
duration: 45s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
background:
  streams: 60000
  viewers: 4050000
  zipf_exponent: 1.1
  max_stream_viewers: 300000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.0
events:
  - {at: 10s, type: raid, from: {rank: 2}, to: {viewers: 600}, viewers: 280000, over: 8s, shape: front_loaded}
