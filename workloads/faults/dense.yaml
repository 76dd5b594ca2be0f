name: dense
description: A fault about every 5 s on nearly full servers, with channel switches and 30% of the viewers on links of half the bitrate. Use --scale 0.01.
seed: 9
duration: 150s
fleet: {regions: 14, servers: 1200, server_capacity_mbps: 1000}
background:
  streams: 4000
  viewers: 130000
  zipf_exponent: 1.1
  max_stream_viewers: 15000
  viewer_weights: [13, 8, 9, 6, 8, 12, 7, 4, 9, 7, 6, 5, 3, 3]
  home_region_share: 0.4
  bitrates_mbps: {6: 0.7, 3: 0.2, 1.5: 0.1}
  mean_watch_time: 600s
  mean_broadcast_time: 1200s
  slow_viewer_share: 0.3
events:
  - {at: 2s, type: raid, to: {viewers: 200}, viewers: 20000, over: 40s, shape: linear}
  - {at: 10s, type: raid, from: {rank: 1}, to: {rank: 5}, viewers: 10000, over: 130s, shape: linear}
  - {at: 10s, type: raid, from: {rank: 2}, to: {rank: 7}, viewers: 8000, over: 130s, shape: linear}
  - {at: 2000ms, type: pause, target: {role: server, count: 1}, for: 3352ms}
  - {at: 5805ms, type: pause, target: {role: server, count: 1}, for: 4206ms}
  - {at: 11819ms, type: kill, target: {role: ingest_owner, count: 1, of: {rank: 5}}, restart_after: 1823ms}
  - {at: 15125ms, type: pause, target: {role: directory, count: 1}, for: 2177ms}
  - {at: 18206ms, type: pause, target: {role: server, count: 1}, for: 2173ms}
  - {at: 21442ms, type: partition, target: {role: ingest_owner, count: 1, of: {rank: 1}}, for: 5195ms, direction: inbound}
  - {at: 28237ms, type: pause, target: {role: server, count: 1}, for: 5049ms}
  - {at: 33812ms, type: partition, target: {role: server, count: 1}, for: 4671ms, direction: both}
  - {at: 39338ms, type: pause, target: {role: server, count: 1}, for: 2866ms}
  - {at: 43989ms, type: partition, target: {region: 13}, for: 5017ms, direction: inbound}
  - {at: 49370ms, type: pause, target: {role: directory, count: 1}, for: 2446ms}
  - {at: 51925ms, type: partition, target: {region: 3}, for: 4557ms, direction: inbound}
  - {at: 56598ms, type: pause, target: {role: ingest_owner, count: 1, of: {rank: 1}}, for: 1834ms}
  - {at: 59621ms, type: pause, target: {role: server, count: 1}, for: 3650ms}
  - {at: 64127ms, type: kill, target: {role: server, count: 1}, restart_after: 4054ms}
  - {at: 68558ms, type: pause, target: {role: ingest_backup, count: 1, of: {rank: 1}}, for: 5258ms}
  - {at: 74972ms, type: partition, target: {role: server, count: 1}, for: 3925ms, direction: outbound}
  - {at: 80888ms, type: partition, target: {region: 6}, for: 5491ms, direction: both}
  - {at: 86787ms, type: partition, target: {region: 8}, for: 3519ms, direction: outbound}
  - {at: 91480ms, type: pause, target: {role: replica_source, count: 1, of: {rank: 3}}, for: 4250ms}
  - {at: 97507ms, type: pause, target: {role: server, count: 1}, for: 2962ms}
  - {at: 102442ms, type: pause, target: {role: server, count: 1}, for: 3797ms}
  - {at: 107495ms, type: pause, target: {role: server, count: 1}, for: 1502ms}
  - {at: 109941ms, type: pause, target: {role: server, count: 1}, for: 2798ms}
  - {at: 113381ms, type: pause, target: {role: server, count: 1}, for: 3570ms}
  - {at: 118534ms, type: pause, target: {role: full_server, count: 1}, for: 4730ms}
  - {at: 124842ms, type: pause, target: {role: server, count: 1}, for: 3764ms}
  - {at: 129145ms, type: pause, target: {role: full_server, count: 1}, for: 5356ms}
  - {at: 136418ms, type: kill, target: {role: server, count: 1}, restart_after: 3741ms}
