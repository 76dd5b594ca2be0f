name: many-small-servers
description: Eight servers in each region at a size that fits one machine, with channel surfing and one raid.
seed: 1
duration: 25s
fleet:
  regions: 3
  servers: 24
  server_capacity_mbps: 3500
background:
  streams: 100
  viewers: 3000
  zipf_exponent: 1.1
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 30s
  mean_broadcast_time: 7200s
events:
  - {at: 15s, type: raid, to: {viewers: 40}, viewers: 2000, over: 5s, shape: linear}
