name: fleet-start
description: All servers and broadcasts start, with one viewer for each stream, and Frankfurt is lost. It loads etcd and the directory nodes.
seed: 1
duration: 50s
fleet:
  regions: 14
  servers: 1200
  server_capacity_mbps: 25000
background:
  streams: 60000
  viewers: 60000
  zipf_exponent: 1.1
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 1.0}
  mean_watch_time: 600s
  mean_broadcast_time: 7200s
  slow_viewer_share: 0.0
events:
  - {at: 25s, type: kill, target: {region: 5}}
