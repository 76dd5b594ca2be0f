#!/usr/bin/env bash
# Runs workloads/steady.yaml in a new network namespace, limits its packet rate, and prints the recovery times.
# Usage: scripts/packet-shortage.sh BITLARK_LAB REPORT [FLAGS OF "run"]. Needs root, tc and jq.
# The excess is dropped. With DEEP_QUEUE=1 it is first delayed by several seconds.
set -euo pipefail
# The limits are in percent of the packet rate before the shortage.
readonly shortage_percent=${SHORTAGE_PERCENT:-46} later_percent=${LATER_PERCENT:-163} start_second=10 end_second=16
# tbf limits bytes. This overhead makes the size of a packet irrelevant.
readonly overhead_bytes=60000

if [[ ${1:-} != --in-namespace ]]; then
  : "${2:?usage: $0 BITLARK_LAB REPORT [FLAGS]}"
  exec unshare --net "$0" --in-namespace "$@"
fi
[[ -z $(ip -oneline link show up) ]] || { echo "--in-namespace requires a new network namespace" >&2 && exit 2; }
lab=$2 report=$3 progress=$(mktemp)
shift 3
trap 'rm -f "$progress"' EXIT
ip link set lo up
device=lo queue_size=700k
if [[ -n ${DEEP_QUEUE:-} ]]; then # TCP does not retransmit what is still in its own device's queue.
  device=deep queue_size=30m
  ip link add $device up type ifb
  tc qdisc add dev lo ingress
  tc filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev $device
fi
rm -f "$report"
"$lab" run "${WORKLOAD:-$(dirname "$0")/../workloads/steady.yaml}" --report "$report" "$@" 2>&1 | tee "$progress" &

count_packets() { ip -json -statistics link show lo | jq '.[0].stats64.tx.packets'; }
sleep_until_second() { sleep "$(jq -n "[$origin + $1 - now, 0] | max")"; }
limit_packets() {
  tc qdisc replace dev $device root tbf rate "$((normal_rate * $1 * overhead_bytes / 100))bps" overhead $overhead_bytes limit $queue_size burst 12m
}

until start_time=$(grep -oP 'measured period of .* starts at \K[0-9:]+' "$progress"); do
  kill -0 $!
  sleep 0.2
done
origin=$(date -d "$start_time" +%s)
sleep_until_second $((start_second - 8))
packet_count=$(count_packets)
sleep_until_second $start_second
normal_rate=$((($(count_packets) - packet_count) / 8))
limit_packets "$shortage_percent"
sleep_until_second $end_second
limit_packets "$later_percent"
wait || true # The lab knows of no fault, so it reports violations.

# The definitions are those of a cpu_limit event in internal/lab/runner/result/shortage.go.
jq -r --argjson from $start_second --argjson to $end_second --arg rate $normal_rate '
  def compute_rate: (map(.delivery_count // 0) | add) / (map(.audience_size // 1) | add);
  def compute_median: map(.background_join_ms | select(.count > 0) | .p50 // infinite) | sort | .[length / 2 | floor] // 0;
  .series as $series | $series[$from - 8:$from] as $normal
  | def find_recovery(is_normal): first((range($to; ($series | length) - 3) as $second
      | select(all(range(3); $series[$second + .:$second + . + 2] | is_normal)) | "\($second - $to) s"), "never");
  "packet shortage: \($rate) packets/s before, \(100 * ($series[$from:$to] | compute_rate) / ($normal | compute_rate) | round)% of the deliveries;"
  + " recovery of deliveries: \(find_recovery(compute_rate >= 0.95 * ($normal | compute_rate)));"
  + " of joins: \(find_recovery(all(.refused_join_count == 0) and compute_median <= 1.2 * ($normal | compute_median)))"' "$report"
