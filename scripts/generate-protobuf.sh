#!/bin/sh
# Regenerates the Go code of every .proto file. Needs protoc (Debian: protobuf-compiler).
set -eu
cd "$(dirname "$0")/.."
find internal -name '*.proto' -exec protoc \
  --plugin="protoc-gen-go=$(go tool -n protoc-gen-go)" \
  --plugin="protoc-gen-go-grpc=$(go tool -n protoc-gen-go-grpc)" \
  --go_out=. --go_opt=paths=source_relative \
  --go-grpc_out=. --go-grpc_opt=paths=source_relative {} +
# The messages of every save, copy and proof also get encoders without reflection (journal/cost-of-replicas.md).
protoc --plugin="protoc-gen-go-vtproto=$(go tool -n protoc-gen-go-vtproto)" \
  --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size \
  internal/replica/replicapb/replica.proto internal/segment/segmentpb/timeline.proto internal/access/accesspb/policy.proto \
  internal/streamlog/logpb/messages.proto
