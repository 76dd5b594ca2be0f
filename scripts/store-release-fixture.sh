#!/usr/bin/env bash
# Usage: store-release-fixture.sh COMMIT
# Writes test/e2e/testdata/stored-by-COMMIT.tar.gz: the data directories, a backup, the stream keys and a recording
# of a small cluster of that release. test/e2e/upgrade_test.go opens each such archive. Run it for each release.
set -euo pipefail
cd "$(dirname "$0")/.."
archive=$PWD/test/e2e/testdata/stored-by-$1.tar.gz
work_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$work_directory"' EXIT
git archive --prefix=source/ "$1" | tar -x -C "$work_directory"
go build -C "$work_directory/source" -buildvcs=false -o ../bitlark ./cmd/bitlark
mkdir -p "$work_directory/bitlark-data/stream-keys"
cd "$work_directory/bitlark-data"

echo the-playback-secret >playback-secret
privacy_flags=(--directory-flag={--private-streams=paid-\*,--playback-secret-file="$PWD/playback-secret"})
../bitlark dev --data-dir "$PWD" --port 0 --no-demo --regions 1 --servers-per-region 2 --directories-per-region 1 "${privacy_flags[@]}" >/dev/null &
cluster_pid=$!
until [[ -s cluster.json ]]; do sleep 0.2 && kill -0 $cluster_pid; done
read_flag() { grep -o -- "--$1=[^\"]*" cluster.json | sed -n '1s/[^=]*=//p'; }
url=$(read_flag public-url) admin_token=$(cat "$(read_flag admin-token-file)")

# send_request METHOD PATH TOKEN [CURL_OPTION...]
send_request() { curl -fsS --retry 20 --noproxy '*' -X "$1" -H "Authorization: Bearer $3" "${@:4}" "$url$2"; }
create_key() { send_request POST "/v1/admin/streams/$1/key" "$admin_token" | sed 's/.*"key":"\([^"]*\)".*/\1/' | tr -d '\n' >"stream-keys/$1"; }
for stream in live ended replaced removed paid-1; do
  create_key $stream
  for index in 0 1 2; do
    send_request PUT "/v1/streams/$stream/broadcasts/first/segments/$index" "$(cat stream-keys/$stream)" --data-binary "segment $index" >/dev/null
  done
done
send_request DELETE /v1/streams/ended/broadcasts/first "$(cat stream-keys/ended)"
mv stream-keys/replaced{,.revoked}
create_key replaced
has_command() { ../bitlark "$1" --help 2>&1 | grep -q "^Usage: bitlark $1"; }
if has_command takedown; then
  ../bitlark takedown removed --url "$url" --admin-token-file "$(read_flag admin-token-file)"
  mv stream-keys/removed{,.revoked}
fi
if has_command record; then # Since 0.7.0, like all that follows.
  # upload STREAM PATH BODY [CURL_OPTION...]
  upload() { send_request PUT "/v1/streams/$1/broadcasts/first/segments/$2" "$(cat "stream-keys/$1")" --data-binary "$3" "${@:4}" >/dev/null; }
  for stream in parts renditions recorded ffmpeg; do create_key $stream; done
  renditions='Bitlark-Renditions: [{"name": "high", "bitrate_bps": 3000000}, {"name": "low", "bitrate_bps": 500000}]'
  for index in 0 1 2; do
    upload parts $index/parts/0 "part $index.0" -H 'Bitlark-Duration: 1' -H 'Bitlark-Independent: true'
    upload parts $index/parts/1 "part $index.1" -H 'Bitlark-Duration: 1' -H "Bitlark-Last-Part: $( ((index < 2)) && echo true || echo false)"
    upload renditions "$index?rendition=high" "high $index" -H "$renditions"
    ((index == 1)) || upload renditions "$index?rendition=low" "low $index" -H "$renditions"
    upload recorded $index "segment $index" -H 'Content-Type: video/mp2t'
  done
  for file in init.mp4:moov index0.m4s:moof; do
    printf '\0\0\0\10%s' "${file#*:}" >../body
    send_request PUT "/ingest/ffmpeg/$(cat stream-keys/ffmpeg)/1/${file%:*}" none --data-binary @../body >/dev/null
  done
  ../bitlark record recorded --to recordings --url "$url" 2>/dev/null &
  until [[ $(cat recordings/recorded/*/index.m3u8 2>/dev/null | grep -c '^#EXTINF') == 3 ]]; do sleep 0.2 && kill -0 $!; done
  kill $! && { wait $! || true; }
  send_request GET '/v1/admin/events' "$admin_token" >events.json
fi
../bitlark etcd backup backup.json --etcd-endpoints "$(read_flag etcd-endpoints)" --secret-file "$(read_flag secret-file)"
sleep 2 # Servers write their state files twice a second.
kill $cluster_pid
wait
tar --sort=name --exclude='*.tmp' --exclude=./logs --exclude=./cluster.json --exclude='*.crt' --exclude='*.key' -czf "$archive" .
