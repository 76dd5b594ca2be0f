name: event-europe-small
description: Two of six regions cannot hold a raid, at a size that real processes reach on 6 cores.
seed: 1
duration: 45s
fleet:
  regions: 6
  servers: 24
  server_capacity_mbps: 3000
background:
  streams: 200
  viewers: 3600
  zipf_exponent: 1.1
  max_stream_viewers: 600
  home_region_share: 0.4
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
events:
  - {at: 4s, type: raid, to: {rank: 20}, viewers: 4800, over: 36s, viewer_weights: [1, 1, 1, 1, 8, 8]}
