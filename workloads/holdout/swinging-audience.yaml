name: swinging-audience
description: One audience moves between two streams, at intervals below and above the shrink delay.
seed: 1
duration: 110s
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
  - {at: 5s, type: raid, to: {viewers: 2500}, viewers: 250000, over: 8s, shape: linear}
  - {at: 20s, type: raid, from: {viewers: 2500}, to: {viewers: 800}, viewers: 240000, over: 6s, shape: front_loaded}
  - {at: 32s, type: raid, from: {viewers: 800}, to: {viewers: 2500}, viewers: 240000, over: 6s, shape: front_loaded}
  - {at: 44s, type: leave, stream: {viewers: 2500}, share: 0.95, over: 4s, graceful: true}
  - {at: 68s, type: raid, to: {viewers: 2500}, viewers: 250000, over: 5s, shape: linear}
  - {at: 85s, type: raid, from: {viewers: 2500}, to: {viewers: 800}, viewers: 240000, over: 10s, shape: linear}
