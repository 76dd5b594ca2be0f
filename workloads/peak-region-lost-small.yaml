name: peak-region-lost-small
description: One of six regions is lost while the fleet is 60% full, at a size that real processes reach on 6 cores.
seed: 1
duration: 45s
fleet:
  regions: 6
  servers: 24
  server_capacity_mbps: 3000
background:
  streams: 200
  viewers: 7200
  zipf_exponent: 1.1
  max_stream_viewers: 600
  home_region_share: 0.4
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
events:
  - {at: 8s, type: kill, target: {region: 5}}
