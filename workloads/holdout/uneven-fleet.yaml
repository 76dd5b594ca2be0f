name: uneven-fleet
description: Server counts do not follow the audience, so some regions are nearly full before the raid.
seed: 1
duration: 55s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
  server_weights: [20, 6, 12, 4.5, 5.5, 17, 5, 3, 6.5, 9, 4.2, 3.5, 2.1, 2.2]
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
  - {at: 10s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 20s, shape: linear}
