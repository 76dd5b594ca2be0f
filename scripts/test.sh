#!/usr/bin/env bash
# Runs every test with the race detector, and then a short independent check.
set -euo pipefail
cd "$(dirname "$0")/.."

# run_in_shards PACKAGE divides the package's tests among processes that have at least 6 cores each.
run_in_shards() {
  local shard_count=$(($(nproc) / 6))
  shard_count=$((shard_count < 1 ? 1 : shard_count))
  go test -race -list '^(Test|Fuzz)' "$1" | grep -E '^(Test|Fuzz)' |
    awk -v count="$shard_count" '{ names[NR % count] = names[NR % count] "|" $0 }
      END { for (shard in names) print "^(" substr(names[shard], 2) ")$" }' |
    xargs -P "$shard_count" -n 1 go test -race -count 1 -timeout 60m "$1" -run
}

# The tests of ingest take twice as long as those of any other package, and t.Parallel slows them down.
mapfile -t packages < <(go list ./... | grep -vE '/(test/e2e|internal/streamlog)$')
run_in_shards ./internal/streamlog &
go test -race -timeout 30m "${packages[@]}"
wait $!

# The fault schedules are single-threaded, so they run many more times without the race detector.
go test ./internal/streamlog/ownership -timeout 30m -schedules 3000 -mutations

# The end-to-end tests depend on real failure detection times, so nothing runs beside them.
run_in_shards ./test/e2e

# The independent check, with a kill and a pause of an owner. This load needs half a core.
run_directory=$(mktemp -d)
go build -o "$run_directory/" ./cmd/bitlark ./test/blackbox
if ! "$run_directory/blackbox" local --binary "$run_directory/bitlark" --output-directory "$run_directory/run" \
  --seed 2 --duration 70s --viewers 40 --raid-viewers 0 --faults kill-owner,pause-owner; then
  echo "the history and the logs are in $run_directory/run" >&2
  exit 1
fi

test/deployment/run.sh "$run_directory/bitlark"
rm -r "$run_directory"
