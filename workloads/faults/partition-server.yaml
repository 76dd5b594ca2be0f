name: partition-server
description: During a raid, an owner and then a replica source are cut off in both directions and in each one.
seed: 1
duration: 200s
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
  - {at: 5s, type: raid, to: {viewers: 2000}, viewers: 398000, over: 185s, shape: linear}
  - {at: 20s, type: partition, target: {role: ingest_owner, of: {viewers: 2000}}, for: 15s, direction: both}
  - {at: 50s, type: partition, target: {role: ingest_owner, of: {viewers: 2000}}, for: 15s, direction: inbound}
  - {at: 80s, type: partition, target: {role: ingest_owner, of: {viewers: 2000}}, for: 15s, direction: outbound}
  - {at: 110s, type: partition, target: {role: replica_source, of: {viewers: 2000}}, for: 15s, direction: both}
  - {at: 140s, type: partition, target: {role: replica_source, of: {viewers: 2000}}, for: 15s, direction: inbound}
  - {at: 170s, type: partition, target: {role: replica_source, of: {viewers: 2000}}, for: 15s, direction: outbound}
