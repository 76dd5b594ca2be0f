#!/bin/sh
# Runs every test with the race detector. Arguments are passed to go test.
# The end-to-end tests run last and alone, because they depend on real failure detection times.
set -eu
cd "$(dirname "$0")/.."
go test -race "$@" $(go list ./... | grep -v /test/e2e)
# The fault schedules are single-threaded, so they run many more times without the race detector.
go test "$@" ./internal/ingest/ownership -schedules 3000 -mutations
go test -race -timeout 40m "$@" ./test/e2e/...
