name: event-europe-mixed
description: The event of event-europe, on servers of 10, 25 and 100 Gbit/s with the same total capacity.
seed: 1
duration: 70s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
  capacity_factors: [0.4, 1, 0.4, 4, 0.4, 0.4, 1, 0.4]
background:
  streams: 60000
  viewers: 1000000
  zipf_exponent: 1.1
  max_stream_viewers: 150000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.0
events:
  - {at: 5s, type: raid, to: {viewers: 2000}, viewers: 3000000, over: 60s, viewer_weights: [4, 3, 3, 2, 18, 26, 16, 10, 6, 3, 3, 2, 2, 2]}
