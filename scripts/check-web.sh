#!/bin/sh
# Type-checks and lints the JavaScript in internal/playback/web, and verifies the embedded copy of hls.js.
# After changing the version of hls.js in internal/playback/web/package.json, run it with --update.
set -eu
cd "$(dirname "$0")/../internal/playback/web"
npm ci --ignore-scripts --no-audit --no-fund
for file in LICENSE dist/hls.min.js dist/hls.worker.js; do
  copy="../../../third_party/hlsjs/$(basename "$file")"
  if [ "${1:-}" = --update ]; then
    cp "node_modules/hls.js/$file" "$copy"
  fi
  cmp "node_modules/hls.js/$file" "$copy"
done
node_modules/.bin/tsc
node_modules/.bin/eslint .
