#!/bin/sh
# Builds dist/bitlark-VERSION-linux-ARCH.tar.gz and dist/SHA256SUMS from a git checkout.
# Arguments are architectures; the default is amd64 and arm64. The Go toolchain derives VERSION
# from the commit's tag, such as v0.1.0, or else from its date and hash.
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- amd64 arm64
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
mkdir -p dist
export CGO_ENABLED=0 GOOS=linux

for architecture; do
  export GOARCH="$architecture"
  go build -buildvcs=true -trimpath -ldflags='-s -w' -o "$staging/bitlark" ./cmd/bitlark
  version=$(go version -m "$staging/bitlark" | awk '$1 == "mod" { print $3 }')
  name="bitlark-$version-linux-$architecture"
  mkdir -p "$staging/$name/licenses/hls.js"
  mv "$staging/bitlark" "$staging/$name/"
  git ls-files -z '*.md' deploy docs ':!:journal' ':!:third_party' | xargs -0 cp --parents -t "$staging/$name"
  cp third_party/hlsjs/LICENSE "$staging/$name/licenses/hls.js/"
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/bitlark | sort -u |
    while read -r module directory; do
      find "$directory" -maxdepth 1 \( -iname 'LICEN[CS]E*' -o -name 'NOTICE*' -o -name 'COPYING*' \) \
        -exec install -D -m 644 -t "$staging/$name/licenses/$module" {} +
    done
  tar -C "$staging" --sort=name --owner=0 --group=0 --mtime="@$(git log -1 --format=%ct)" -czf "dist/$name.tar.gz" "$name"
  echo "dist/$name.tar.gz"
done
cd dist
sha256sum -- *.tar.gz >SHA256SUMS
