#!/usr/bin/env bash
# Runs every test with the race detector, a short independent check, and the deployment guide.
set -euo pipefail
cd "$(dirname "$0")/.."

worker_count=$(($(nproc) < 12 ? 1 : $(nproc) / 6)) # Each has at least 6 cores.
run_directory=$(mktemp -d)

# format_shards PACKAGE COUNT divides the test names of its input among COUNT commands.
format_shards() {
  awk -v package="$1" -v count="$2" -v cores=$(($(nproc) / worker_count)) '{ names[NR % count] = names[NR % count] "|" $0 }
    END { for (shard in names) print "go test -race -count 1 -timeout 60m -parallel " cores " " package " -run \"^(" substr(names[shard], 2) ")$\"" }'
}

list_tests() { go test -race -list '^(Test|Fuzz)' "$1" | grep -E '^(Test|Fuzz)'; }

# run_commands runs each line of its input on the next free worker. A failure stops no other command.
run_commands() { xargs -d '\n' -P "$worker_count" -n 1 sh -c; }

# The fault schedules are single-threaded, so they run many more times without the race detector. They use no real time, and yield to the other tests.
nice -n 19 go test ./internal/streamlog/ownership -timeout 60m -schedules 3000 -mutations &
schedules_pid=$!

# The tests of streamlog take twice as long as those of any other package, and t.Parallel slows them down.
mapfile -t packages < <(go list ./... | grep -vE '/(test/e2e|internal/streamlog)$')
list_tests ./internal/streamlog | format_shards ./internal/streamlog "$worker_count" | run_commands &
go test -race -timeout 30m "${packages[@]}"
wait $!
wait "$schedules_pid"

# The rest depends on real failure detection times, so no CPU-bound test runs beside it.
go build -o "$run_directory/" ./cmd/bitlark ./test/blackbox
list_tests ./test/e2e >"$run_directory/all"
awk '/^func Test/ { name = $2; sub(/\(.*/, "", name) } /^\tt\.Parallel\(\)/ { print name }' test/e2e/*_test.go >"$run_directory/parallel"
{
  grep -Fxf "$run_directory/parallel" "$run_directory/all" | format_shards ./test/e2e "$worker_count"
  # Sequential tests differ most in their duration, so they have more shards than there are workers.
  grep -vFxf "$run_directory/parallel" "$run_directory/all" | format_shards ./test/e2e $((4 * worker_count))
  echo test/deployment/initial-window.sh
  if command -v promtool >/dev/null; then echo promtool test rules test/deployment/alerts.yaml; fi
  echo "test/deployment/run.sh '$run_directory/bitlark'"
  echo "'$run_directory/blackbox' local --binary '$run_directory/bitlark' --output-directory '$run_directory/run'" \
    "--seed 2 --duration 70s --viewers 40 --raid-viewers 0 --faults kill-owner,pause-owner"
  echo "'$run_directory/blackbox' local --binary '$run_directory/bitlark' --output-directory '$run_directory/run-parts'" \
    "--seed 1 --duration 45s --viewers 4 --raid-viewers 0 --parts --faults kill-owner"
} | run_commands || {
  echo "a test has failed; the history and the logs of the independent check are in $run_directory" >&2
  exit 1
}
rm -r "$run_directory"
