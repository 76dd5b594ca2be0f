name: overload-slow-viewers
description: Demand reaches 150% of link capacity, and one viewer in twenty has a link of half the bitrate.
seed: 1
duration: 100s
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
  slow_viewer_share: 0.05
events:
  - {at: 10s, type: raid, to: {viewers: 2000}, viewers: 4900000, over: 60s, shape: linear}
