#!/usr/bin/env bash
# Runs a workload with all nodes on NODE_CORES and the load on LOAD_CORES, such as 0-1 and 2-7.
# Usage: scripts/run-on-few-cores.sh BITLARK_LAB NODE_CORES LOAD_CORES WORKLOAD [FLAGS OF "run"]
set -euo pipefail
: "${4:?usage: $0 BITLARK_LAB NODE_CORES LOAD_CORES WORKLOAD [FLAGS]}"
lab=$(realpath "$1") wrapper=$(mktemp)
trap 'rm -f "$wrapper"' EXIT
printf '#!/usr/bin/env bash\nGOMAXPROCS=%d exec taskset -c %q %q "$@"\n' "$(taskset -c "$2" nproc)" "$2" "$lab" >"$wrapper"
chmod +x "$wrapper"
taskset -c "$3" "$lab" run --node-executable "$wrapper" "${@:4}"
