name: backbone-small
description: Limited links between North America and Europe, in a fleet that fits one machine.
seed: 1
duration: 40s
fleet:
  regions: 6
  servers: 12
  server_capacity_mbps: 10000
  region_link_gbps: 0.33
background:
  streams: 300
  viewers: 2400
  zipf_exponent: 0.9
  viewer_weights: [13, 8, 9, 6, 8, 12]
  home_region_share: 0.4
  mean_watch_time: 600s
events:
  - {at: 12s, type: raid, to: {viewers: 20}, viewers: 1000, over: 15s}
