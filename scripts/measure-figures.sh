#!/usr/bin/env bash
# Measures figures of docs/performance.md with one checkout's binaries, and prints one line for each.
# Usage: scripts/measure-figures.sh CHECKOUT STEP...
#
# Run "go build -o bin/ ./cmd/..." first, in CHECKOUT and in this script's checkout. Needs root, 32 cores, jq, haproxy and nginx.
# To compare two versions, call the same script for each in turn. Both then get its workload files and its benchmarks on real TCP.
# A run on emulated links uses CHECKOUT's own lab, which contains the nodes.
#
# Steps run in sequence. A step is a group of expand_group, or lanes that are joined by "+" and run concurrently. A lane is
# NAME[,NAME...][@CORES], with names of run_benchmark, such as mix,tls-cadence@0-15. A failed benchmark does not stop the others.
# SEED is the workloads' seed, NGINX the nginx of the tls-* benchmarks, and OUTPUT_DIRECTORY receives the logs and reports.
# RAID_SCALE and RAID_WARM_UP adapt the raids to a smaller machine, and TIMEOUT_SECONDS limits each benchmark.
#
# Times are in ms unless they end in s. join, bg (background joins), resume, lag and later are p50/p99[/p99.9].
# surge is the background's p99 during/outside the raid, e2v the p99 from the encoder to a viewer, and ack that of an upload.
# viol is unexcused+excused violations, cpu a server's cores, and stolen the mean cores that the hypervisor took from the machine.
#
# The group costs runs five workloads. Each prints its operations a second, the cores of all processes of each role,
# and the TCP packets a second of its namespace, which include the clients' and all acknowledgements. cost-summary then derives the cost of
# one operation (scripts/summarize-costs.jq). LOAD_LAB names another bitlark-lab for its clients, and COST_SECONDS is its measured period.
set -uo pipefail
: "${2:?usage: $0 CHECKOUT STEP...}"
own_checkout=$(realpath "$(dirname "$0")/..")
binaries=$(realpath -e "$1/bin") || exit 2
readonly own_checkout binaries own_lab=$own_checkout/bin/bitlark-lab seed=${SEED:-1}
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-$(mktemp -d)}")
readonly output_directory timeout_seconds=${TIMEOUT_SECONDS:-180}
readonly raid_scale=${RAID_SCALE:-0.02} raid_warm_up=${RAID_WARM_UP:-25s} cost_seconds=${COST_SECONDS:-40}
mkdir -p "$output_directory" || exit 2

expand_group() {
  case $1 in
  raids) echo raid-click raid-click:hls raid-click:exact raid raid-regional raid-regional-click raid-announced raid-server-paused ;;
  failures) echo busy-region-lost@0-5+busy-restart@6-11+server-loss@12-17 ;;
  real-tcp) echo tcp-joins:0.1@0-3+tcp-joins:1@4-7+peer-raid:0@8-19+peer-raid:1@20-31 ;;
  peer) echo haproxy:1@0-11+haproxy-bbr:0@12-23 ;;
  server) echo mix,tls-cadence,tls-reference-link@0-15 ;;
  costs) echo cost:idle@0-3+cost:delivery@4-11+cost:save@12-16+cost:replica@17-23+cost:mix@24-31 cost-summary ;;
  *) echo "$1" ;;
  esac
}

# The functions below read label, cores and prefix, which measure_benchmark sets.
run_benchmark() {
  local name=${label%%:*} variant=
  [[ $label != *:* ]] || variant=${label#*:}
  case $name in
  raid | raid-regional) run_raid "$name" 72 "$variant" ;;
  raid-click | raid-regional-click | raid-announced | raid-server-paused) run_raid "$name" 22 "$variant" ;;
  raid-after-shortage) run_workload "$own_checkout/workloads/$name.yaml" --scale 0.003 --warm-up 16s ;;
  busy-region-lost) run_on_busy_cores "$name" 0.005 ;;
  busy-restart) run_on_busy_cores "$name" 0.004 ;;
  server-loss) run_server_loss ;;
  tcp-joins)
    run_bitlark_on_tcp --loss-percent "$variant" --servers 2 --server-mbps 10000 --streams 4 --viewers 8 \
      --raids 1 --raid-viewers 700 --raid-duration 45s --leave-after-join
    ;;
  peer-raid) run_bitlark_on_tcp --loss-percent "$variant" --raids 3 ;;
  haproxy) run_on_tcp --bitlark= --balance-factors 102 --loss-percent "$variant" --raids 3 ;;
  haproxy-bbr)
    run_on_tcp --bitlark= --balance-factors 102 --loss-percent "$variant" --raids 3 --congestion-control bbr --initial-window 64 --tso-rtt-log 14
    ;;
  mix) run_node_benchmark mix --server-core-count 6 --duration 10s ;;
  tls-cadence) run_node_benchmark "$name" --server-core-count 5 --server "nginx=${NGINX:-nginx}" ;;
  tls-reference-link) run_on_reference_link ;;
  cost) run_cost_workload "$variant" ;;
  cost-summary) summarize_costs ;;
  *) echo "unknown benchmark" >"$prefix.log" && return 1 ;;
  esac
}

# run_isolated runs a command on the lane's cores, in a new network namespace.
run_isolated() {
  unshare --net sh -c 'ip link set lo up && exec "$@"' sh taskset -c "$cores" timeout -k 5 "$timeout_seconds" "$@" >"$prefix.log" 2>&1
}

# has_flag reports whether the help of a command, $2 and following, lists the flag $1.
has_flag() { [[ $("${@:2}" --help) == *"$1"* ]]; }

# run_raid cuts the workload $1 to $2 seconds. $3 selects the viewers.
run_raid() {
  local flags=()
  case $3 in
  "") ;;
  hls) flags=(--hls-share 1) ;;
  exact) flags=(--exact-joins) ;;
  # A lab without --transport has only plain HTTP, joins that start at a directory node, and an initial window of 10.
  plain) ! has_flag --transport "$binaries/bitlark-lab" run || flags=(--transport plain) ;;
  plain-10) ! has_flag --transport "$binaries/bitlark-lab" run || flags=(--transport plain --entry directories --initial-window 10) ;;
  *) echo "unknown variant $3" >"$prefix.log" && return 1 ;;
  esac
  if ! has_flag "${flags[0]:---scale}" "$binaries/bitlark-lab" run; then
    echo "skipped: no ${flags[0]}"
    return
  fi
  # The leave event of raid.yaml lies after the cut.
  sed "s/^duration: .*/duration: ${2}s/; /type: leave/d" "$own_checkout/workloads/$1.yaml" >"$prefix.yaml"
  run_workload "$prefix.yaml" --scale "$raid_scale" --warm-up "$raid_warm_up" "${flags[@]}"
}

run_workload() {
  run_isolated "$binaries/bitlark-lab" run "$@" --seed "$seed" --report "$prefix.json"
  print_report
}

# run_on_busy_cores gives the nodes the lane's first two cores, and the load the next four.
run_on_busy_cores() {
  local first=${cores%%-*}
  TMPDIR=/dev/shm run_isolated "$own_checkout/scripts/run-on-few-cores.sh" "$binaries/bitlark-lab" "$first-$((first + 1))" \
    "$((first + 2))-$((first + 5))" "$own_checkout/workloads/$1.yaml" --scale "$2" --seed "$seed" --report "$prefix.json"
  print_report
}

# print_report derives "back" from the series, as computeReturnTime does, because the reports of earlier versions lack it.
print_report() {
  [[ -s $prefix.json ]] && jq -r '
    def format_time: if . == null then "inf" else round end;
    def format_percentiles: "\(.p50 | format_time)/\(.p99 | format_time)/\(.p999 | format_time)";
    def round_to($factor): . * $factor | round / $factor;
    .series as $series | .details.run as $run | [
      if .raid_join_ms.count > 0 then
        "join=\(.raid_join_ms | format_percentiles) bg=\(.background_join_ms | format_percentiles)",
        "surge=\(.background_join_during_surge_ms.p99 | format_time)/\(.background_join_outside_surge_ms.p99 | format_time)",
        "redir=\(.redirects_per_join_p99) reversals=\(.raid_replica_reversal_count) copy=\(.copy_bytes_per_delivered_byte | round_to(1000))",
        (.encoded_to_last_byte_ms // empty | "e2v=\(.p99 | format_time)"), "ack=\(.upload_acknowledgement_ms.p99 | format_time)",
        "cpu=\($run.usage_by_role.server.mean_cores | round_to(100))"
      else
        $run.faults[0] as $fault | $series[($fault.start_seconds | floor) - 2].viewer_count as $viewer_count
        | "viewers=\($viewer_count) resume=\(.displaced_resume_ms | format_percentiles)",
          "back=\(first(($series[$fault.end_seconds | floor:][] | select(.viewer_count >= 0.95 * $viewer_count)
            | "\(.second + 1.5 - $fault.end_seconds | round_to(10))s"), "never"))"
      end,
      "refused=\(100 * .refused_share | round_to(100))% skip=\(.skipped_segment_count) drop=\(.dropped_viewer_count)",
      "viol=\(.violation_count)+\(.excused_violation_count // 0)",
      (.violation_counts // {} | to_entries[] | select(.value > 0) | "\(.key):\(.value)"),
      if .valid then "valid" else "INVALID(\(.invalid_reasons | map(sub("the load generator was behind its schedule by"; "lag")[:36]) | join(";")))" end
    ] | join(" ")' "$prefix.json"
}

# run_cost_workload gives each server the full-size rate of the operation $1: 2,500 viewers, 50 streams or about 300 replicas.
run_cost_workload() {
  local fleet='regions: 8, servers: 8' background
  case $1 in
  idle) background='streams: 1, viewers: 0, zipf_exponent: 1.1' ;;
  delivery) background='streams: 16, viewers: 20000, zipf_exponent: 1.1' ;;
  save) background='streams: 400, viewers: 0, zipf_exponent: 1.1' ;;
  replica) background='streams: 400, viewers: 4800, zipf_exponent: 0.01' ;;
  mix)
    fleet='regions: 3, servers: 6'
    background='streams: 300, viewers: 15000, zipf_exponent: 1.1, mean_watch_time: 600s, mean_broadcast_time: 7200s'
    ;;
  *) echo "unknown variant $1" >"$prefix.log" && return 1 ;;
  esac
  cat >"$prefix.yaml" <<EOF
name: $1
duration: ${cost_seconds}s
fleet: {$fleet, server_capacity_mbps: 25000}
background: {$background, home_region_share: 0.25}
EOF
  rm -f "$output_directory/costs-$1.json"
  run_isolated "${LOAD_LAB:-$binaries/bitlark-lab}" run "$prefix.yaml" --node-executable "$binaries/bitlark-lab" --seed "$seed" \
    --segment-bytes 300 --coalesce-responses --warm-up 30s --report "$prefix.json"
  [[ -s $prefix.json ]] && jq '
    def compute_mean(values): [values] | add / length;
    def sum_cores($role): .details.run.usage_by_role[$role] | .process_count * .mean_cores;
    ((.upload_acknowledgement_ms.count // 0) / (.series | length)) as $saves | {
      deliveries: compute_mean(.series[].delivery_count), saves: $saves,
      # Each save sends one segment of 1.5 MB to the backup, and the other bytes between servers fill replicas.
      copies: ([compute_mean(.series[].copy_bytes) / 1.5e6 - $saves, 0] | max),
      servers: sum_cores("server"), control: (sum_cores("directory") + sum_cores("metadata")), load: sum_cores("worker"),
      packets: compute_mean(.details.run.hosts[0].seconds[].sent_tcp_packets), viol: .violation_count, valid
    }' "$prefix.json" >"$output_directory/costs-$1.json" &&
    jq -r 'to_entries | map("\(.key)=\(.value | (numbers | if . < 10 then . * 1000 | round / 1000 else round end) // .)") | join(" ")' \
      "$output_directory/costs-$1.json"
}

summarize_costs() {
  jq -rsf "$own_checkout/scripts/summarize-costs.jq" "$output_directory"/costs-{idle,delivery,save,replica,mix}.json 2>"$prefix.log"
}

run_server_loss() {
  local binary=$binaries/bitlark
  if ! has_flag --no-ingress "$binary" dev; then # The benchmark passes this flag, which a version without an ingress refuses.
    # shellcheck disable=SC2016 # The wrapper expands its own arguments.
    printf '#!/bin/bash\nfor argument; do shift; [[ $argument == --no-ingress* ]] || set -- "$@" "$argument"; done\nexec %q "$@"\n' "$binary" >"$prefix.sh"
    binary=$prefix.sh
    chmod +x "$binary"
  fi
  TMPDIR=/dev/shm run_isolated go test -C "$own_checkout" ./test/e2e -run - -bench ServerLoss -benchtime 1x -args -server-loss-binary "$binary"
  awk '/resume-p99-s/ { for (i = 2; i <= NF; i++) if ($i ~ /^(%-busy|gaps|refusals|resumes|.*-s)$/) printf "%s=%s ", $i, $(i - 1); is_found = 1 }
    END { exit !is_found }' "$prefix.log" && ! grep -q '^FAIL' "$prefix.log"
}

# run_bitlark_on_tcp gives a version without --congestion-control the TCP settings that it was deployed with.
run_bitlark_on_tcp() {
  local flags=()
  has_flag --congestion-control "$binaries/bitlark" server || flags=(--congestion-control cubic --initial-window 32 --tso-rtt-log 0)
  run_on_tcp --bitlark "$binaries/bitlark" --balance-factors= "${flags[@]}" "$@"
}

run_on_tcp() {
  TMPDIR=/dev/shm run_isolated "$own_lab" peer-raid --seeds "$seed" "$@" &&
    awk -F ' *[|] *' '$3 ~ /^[0-9]+$/ { printf "join=%s/%s lag=%s/%s later=%s/%s skip=%s late-packets=%s stall=%s", $4, $6, $7, $8, $9, $10, $12, $13, $14 }' "$prefix.log"
}

run_on_reference_link() {
  local flags=(--congestion-control bbr)
  has_flag --congestion-control "$binaries/bitlark" server || flags=(--congestion-control cubic --tso-rtt-log 9)
  TMPDIR=/dev/shm run_node_benchmark tls-reference-link --server "nginx=${NGINX:-nginx}" "${flags[@]}"
}

run_node_benchmark() {
  run_isolated "$own_lab" bench --server "bitlark=$binaries/bitlark" --repeats 1 --report "$prefix.json" "$@" &&
    jq -r 'map((.server | split("=")[0]) as $server | .runs[0] | (.body_bytes * 8e-9 / .seconds) as $rate
      | "\($server): \($rate * 10 | round / 10)Gbit/s \(.busy_cores * 1000 | round / 1000)cores \(.resident_bytes / 1048576 | round)MiB"
        + " p99=\(.p99_ms | round) gaps=\(.gap_count)") | join(" ")' "$prefix.json"
}

read_stolen_ticks() { awk '$1 == "cpu" { print $9 }' /proc/stat; }

measure_benchmark() {
  local label=$1 cores=$2 started_at=$SECONDS start_ticks result prefix
  prefix=$(mktemp "$output_directory/${label//:/-}.XXXX")
  start_ticks=$(read_stolen_ticks)
  result=$(run_benchmark) || result+=" FAILED: $(grep -vE '^(FAIL|exit status)' "$prefix.log" | tail -n 3 | tr -s ' \t\n' ' ' | tail -c 130)"
  local seconds=$((SECONDS > started_at ? SECONDS - started_at : 1))
  local stolen_tenths=$((10 * ($(read_stolen_ticks) - start_ticks) / $(getconf CLK_TCK) / seconds))
  echo "$label $result stolen=$((stolen_tenths / 10)).$((stolen_tenths % 10)) ${seconds}s"
}

run_lane() {
  local labels=${1%@*} cores label
  cores=$(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status)
  [[ $1 != *@* ]] || cores=${1#*@}
  for label in ${labels//,/ }; do
    measure_benchmark "$label" "$cores"
  done
}

for argument in "${@:2}"; do
  for step in $(expand_group "$argument"); do
    for lane in ${step//+/ }; do
      run_lane "$lane" &
    done
    wait
  done
done
echo "logs: $output_directory"
