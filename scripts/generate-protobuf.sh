#!/bin/sh
# Regenerates the Go code of every .proto file. Needs protoc (Debian: protobuf-compiler).
set -eu
cd "$(dirname "$0")/.."
find internal -name '*.proto' -exec protoc \
  --plugin="protoc-gen-go=$(go tool -n protoc-gen-go)" \
  --plugin="protoc-gen-go-grpc=$(go tool -n protoc-gen-go-grpc)" \
  --go_out=. --go_opt=paths=source_relative \
  --go-grpc_out=. --go-grpc_opt=paths=source_relative {} +
