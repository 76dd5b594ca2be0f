name: event-ends
description: The event of event-europe ends. Most viewers leave, and the others switch to large and small channels, or join them anew.
seed: 1
duration: 160s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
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
  - {at: 75s, type: leave, stream: {viewers: 2000}, share: 0.6, over: 15s, graceful: false}
  - {at: 78s, type: raid, from: {viewers: 2000}, to: {rank: 1}, viewers: 400000, over: 20s, shape: front_loaded}
  - {at: 80s, type: raid, from: {viewers: 2000}, to: {rank: 10}, viewers: 200000, over: 30s}
  - {at: 82s, type: raid, from: {viewers: 2000}, to: {viewers: 300}, viewers: 50000, over: 30s}
  - {at: 85s, type: raid, to: {viewers: 50}, viewers: 100000, over: 30s, viewer_weights: [4, 3, 3, 2, 18, 26, 16, 10, 6, 3, 3, 2, 2, 2]}
