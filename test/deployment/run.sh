#!/usr/bin/env bash
# Runs the commands of docs/operate on seven hosts in two regions, with
# HTTPS. Each host is a network and a mount namespace; systemctl, useradd and sysctl are replaced.
# The argument is the bitlark executable. All processes end with this script's PID namespace.
set -euo pipefail
if [[ $$ != 1 ]]; then
  exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$@"
fi
root=$(realpath "$(dirname "$0")/../..")
work=$(mktemp -d)
trap '[[ $? == 0 ]] && rm -r "$work" || echo "the logs are in $work" >&2' EXIT
mkdir "$work/bitlark-test"
cp "$1" "$work/bitlark-test/bitlark"
cp -r "$root/deploy" "$work/bitlark-test/"
cd "$work"
declare -A host_pids addresses=([a]=10.0.1.1 [b]=10.0.1.2 [c]=10.0.1.3 [d]=10.0.2.1 [e]=10.0.2.2 [f]=10.0.2.3 [g]=10.0.3.1)

# read_block PAGE HEADING [INDEX] prints a shell block that follows HEADING, counted from 1.
read_block() {
  awk -v heading="$2" -v expected="${3:-1}" '
    /^#+ / && substr($0, index($0, " ") + 1) == heading { found = 1 }
    printing && /^```/ { exit }
    printing { print }
    found && /^```sh/ && ++count == expected { printing = 1 }
    END { if (!printing) print "echo no block follows " heading "; false" }' "$root/docs/operate/$1.md"
}

# run_on_hosts NAMES COMMANDS... runs the commands on one host after another.
run_on_hosts() {
  for name in $1; do
    env HOME="$work/$name" PATH="/usr/local/bin:$PATH" SSL_CERT_FILE="$work/public.crt" CURL_CA_BUNDLE="$work/public.crt" no_proxy='*' \
      timeout 120 nsenter --target "${host_pids[$name]}" --net --mount --wd="$work/$name" bash -ec "
        $(read_block install '2. Install on each host')
        $(read_block grow 'A region')
        NAME=$name HOST=$name.example.net
        export BITLARK_URL=https://\$HOST:8080 BITLARK_ADMIN_TOKEN_FILE=/etc/bitlark/admin-token
        useradd() { :; }; sysctl() { :; }
        set -x
        $(printf '%s\n' "${@:2}")" >>"$name/shell.log" 2>&1 || { tail -n 20 "$name/shell.log" && false; }
  done
}

create_host() {
  mkdir -p "$1/etc/systemd/system" "$1/etc/sysctl.d"
  ln bitlark-test.tar.gz cluster-secret admin-token public.crt public.key "$1/"
  cp -a /etc/alternatives "$1/etc/"
  cp hosts "$1/etc/"
  echo bitlark:x:0: >"$1/etc/group"
  unshare --net --mount sh -ec "mount --bind $1/etc /etc
    for directory in /usr/local/bin /var/lib /var/backups; do mount -t tmpfs tmpfs \$directory; done
    cp '$root/test/deployment/systemctl' /usr/local/bin/; touch $1/ready; exec sleep infinity" &
  host_pids[$1]=$!
  until [[ -e $1/ready ]]; do sleep 0.05 && kill -0 $!; done
  ip link add "host-$1" up master switch type veth peer eth0 netns $!
  run_on_hosts "$1" "ip link set lo up; ip link set eth0 up; ip address add ${addresses[$1]}/16 dev eth0; ip route add default via 10.0.0.1"
}

wait_for_nodes() { run_on_hosts a "until [ \$(bitlark status --url $1://\$HOST:8080 | grep -c ' serving ') = $2 ]; do sleep 0.5; done"; }

tar -cf - bitlark-test | gzip -1 >bitlark-test.tar.gz
eval "$(read_block install '1. Build the archive and create the secrets' | tail -n 1)"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=example.net \
  -addext 'subjectAltName=DNS:*.example.net' -keyout public.key -out public.crt 2>openssl.log
echo 127.0.0.1 localhost >hosts
for name in "${!addresses[@]}"; do echo "${addresses[$name]} $name.example.net" >>hosts; done
ip link add switch up type bridge
for host in "${!addresses[@]}"; do create_host "$host"; done
install_block=$(read_block install '2. Install on each host' 2)
https_block=$(read_block install '4. Turn on HTTPS')
restart_block=$(read_block upgrade 'Restart or upgrade')

echo "Install three hosts"
run_on_hosts "a b c" "$install_block" "bitlark server --config /etc/bitlark/server.yaml --check | grep 'window of 10 packets'" \
  "$(read_block install '2. Install on each host' 3)"
run_on_hosts a 'until bitlark status --url http://$HOST:8080 2>&1 | grep "bitlark etcd init"; do sleep 0.5; done' \
  "$(read_block install '2. Install on each host' 4)"
run_on_hosts a "$(read_block install '3. Check it')" "[ \$(bitlark status --json | grep -c '\"initial_window\": 64') = 3 ]"
wait_for_nodes http 6

echo "Turn on HTTPS, and scrape every role"
run_on_hosts "a b c" "$https_block" "$restart_block"
wait_for_nodes https 6
run_on_hosts a 'sed -i "s/HOST_A/$HOST_A/g; s/HOST_B/$HOST_B/g; s/HOST_C/$HOST_C/g; s/15s/1s/g" release/deploy/prometheus.yaml
  prometheus --config.file release/deploy/prometheus.yaml --storage.tsdb.path metrics 2>prometheus.log &
  run_query() { curl -fs localhost:9090/api/v1/query --data-urlencode "query=$1"; }
  until run_query "count(sum_over_time(up[1m]) > 2) == 9" | grep value; do sleep 1; done
  run_query "ALERTS{alertstate=\"firing\"}" | grep "\"result\":\[\]"
  kill $!'

echo "Replace an etcd member, and back up"
run_on_hosts c "systemctl disable --now bitlark-metadata; rm -r /var/lib/bitlark/metadata; sed -i /^initial-cluster/d /etc/bitlark/metadata.yaml" \
  "{ $(read_block replace 'Remove or replace a node' 2); } >settings; tail -n 2 settings >>/etc/bitlark/metadata.yaml" \
  "systemctl enable --now bitlark-metadata" "$(read_block restore 'Back up and restore etcd')"

echo "Add a region"
run_on_hosts "d e f g" "$install_block" "$https_block" "$(read_block grow 'A region' 2)"
run_on_hosts "d e g" "$(read_block grow 'A region' 3)"
run_on_hosts c "$(read_block grow 'A region' 4)"
run_on_hosts "a b c d e f" "$(read_block grow 'A region' 5)"
run_on_hosts "a b c" "$restart_block"
run_on_hosts "d e f" "$(read_block grow 'A region' 6)"
wait_for_nodes https 12
run_on_hosts d 'until curl -fs $BITLARK_URL/healthz; do sleep 0.5; done'

echo "Cut the link between the regions"
start_broadcast() { run_on_hosts "a d" "BITLARK_STREAM_KEY=\$(bitlark key $1) bitlark publish $1 --demo 2>$1.log &"; }
start_broadcast 'running-$NAME'
run_on_hosts "a d" 'bitlark watch running-$NAME --wait --count 1'
# Frames to an unused hardware address are dropped without an error, as on a failed link.
drop_frames() { for peer in $2; do run_on_hosts "$1" "ip neighbour replace ${addresses[$peer]} lladdr 02:00:00:00:00:01 dev eth0"; done; }
drop_frames "a b c" "d e f"
drop_frames "d e f" "a b c"
run_on_hosts d 'bitlark watch running-d --count 15' # This outlasts the timeout of an isolated server.
start_broadcast 'new-$NAME'
run_on_hosts "a d" 'bitlark watch running-$NAME --count 2' 'bitlark watch new-$NAME --wait --count 1'
echo "The guide works"
