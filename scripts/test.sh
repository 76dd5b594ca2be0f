#!/bin/sh
# Runs every test with the race detector. Arguments are passed to go test.
# The end-to-end tests run last and alone, because they depend on real failure detection times.
set -eu
cd "$(dirname "$0")/.."
go test -race "$@" $(go list ./... | grep -v /test/e2e)
go test -race -timeout 40m "$@" ./test/e2e/...
