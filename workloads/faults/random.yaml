name: random
description: A raid that comes and goes on servers of a tenth of the capacity, as the load for --random-faults.
seed: 1
duration: 400s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 2500
background:
  streams: 12000
  viewers: 260000
  zipf_exponent: 1.1
  max_stream_viewers: 15000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 0.7, 3: 0.2, 1.5: 0.1}
  mean_watch_time: 600s
  mean_broadcast_time: 1200s
  slow_viewer_share: 0.01
events:
  - {at: 10s, type: raid, to: {viewers: 200}, viewers: 39800, over: 150s, shape: linear}
  - {at: 190s, type: leave, stream: {viewers: 200}, share: 0.8, over: 20s, graceful: false}
  - {at: 240s, type: raid, from: {rank: 1}, to: {viewers: 200}, viewers: 30000, over: 120s, shape: linear}
