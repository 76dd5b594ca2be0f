#!/usr/bin/env bash
# Simulates the four raid workloads with each setting of each baseline policy.
# Usage: scripts/sweep-baselines.sh OUTPUT_DIRECTORY [SCALE] [PARALLEL_RUNS]
set -euo pipefail
cd "$(dirname "$0")/.."
output_directory=${1:?usage: $0 OUTPUT_DIRECTORY [SCALE] [PARALLEL_RUNS]}
scale=${2:-0.25}
mkdir -p "$output_directory"
go build -o "$output_directory/bitlark-lab" ./cmd/bitlark-lab

# Each line is a policy and the value of each of its settings.
list_configurations() {
  printf '%s\n' {score,bounded-load,dispersion,holder-first,pull-through}' delivery_delay='{0s,500ms,1s,2s} 'score entry_list=true'
  printf 'score %s\n' \
    'holder_bonus='{0,2,5,10,50}';poll_interval='{5s,1s}';max_load=0.9;sources=regional' \
    'holder_bonus='{5,50}';poll_interval=5s;max_load=1;sources='{regional,origin}
  printf 'bounded-load %s\n' 'balance_factor='{101,105,110,125,150}';sources=regional' 'balance_factor=101;sources=origin'
  printf 'dispersion %s\n' \
    'dispersion='{1,3,10,0}';poll_interval='{6s,1s}';max_load=0.85;sources=regional' \
    'dispersion='{3,10,0}';poll_interval=1s;max_load='{0.75,0.8}';sources=regional' \
    'dispersion=0;poll_interval=1s;max_load=0.92;sources=regional'
  printf 'holder-first %s\n' \
    'low_load='{0.6,0.7,0.8}';high_load=0.85;poll_interval='{5s,1s}';sources=regional' \
    'low_load=0.5;high_load=0.85;poll_interval=5s;sources=origin'
}

# sim exits with status 1 after a promise violation, which its report records.
list_configurations | while read -r policy settings; do
  for workload in raid-click raid-regional-click raid-regional raid; do
    report="$output_directory/$workload-$policy-${settings//[;=]/-}.json"
    [[ -f $report ]] ||
      printf '%s\0' "workloads/$workload.yaml" "--scale=$scale" "--policy=$policy" "--policy-setting=$settings" "--report=$report"
  done
done | xargs -0 -r -n 5 -P "${3:-2}" "$output_directory/bitlark-lab" sim >"$output_directory/sweep.log" 2>&1 || true
"$output_directory/bitlark-lab" compare --summary "$output_directory"
