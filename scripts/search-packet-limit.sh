#!/usr/bin/env bash
# Finds the highest load, in percent of the network's packet rate, from which deliveries recover within 10 s of a shortage.
# Usage: scripts/search-packet-limit.sh BITLARK_LAB [FLAGS OF "run"]. Each of LOAD_PERCENTS takes one run of packet-shortage.sh.
set -euo pipefail
lab=${1:?usage: $0 BITLARK_LAB [FLAGS]}
shift
readonly max_recovery_seconds=10
report=$(mktemp)
trap 'rm -f "$report"' EXIT
highest_load=none
for load in ${LOAD_PERCENTS:-40 50 60 70 80}; do
  result=$(DEEP_QUEUE=1 SHORTAGE_PERCENT=${SHORTAGE_PERCENT:-60} LATER_PERCENT=$((10000 / load)) \
    "$(dirname "$0")/packet-shortage.sh" "$lab" "$report" "$@" | tail -n 1)
  echo "load $load%: $result"
  if [[ ! $result =~ recovery\ of\ deliveries:\ ([0-9]+)\ s ]] || ((BASH_REMATCH[1] > max_recovery_seconds)); then
    break
  fi
  highest_load=$load%
done
echo "highest load that recovers within $max_recovery_seconds s: $highest_load"
