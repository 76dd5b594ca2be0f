#!/usr/bin/env bash
# Checks in a network namespace that deploy/bitlark-initial-window changes only the window of a route.
set -euo pipefail
if [[ $$ != 1 ]]; then
  exec unshare --map-root-user --net --pid --kill-child "$0"
fi
for index in 0 1 2; do
  ip link add "eth$index" up type veth peer name "peer$index"
  ip link set "peer$index" up
  ip address add "10.$index.0.2/24" dev "eth$index"
done
ip route append default via 10.0.0.1 dev eth0 proto dhcp metric 1024
ip route append default via 10.1.0.1 dev eth1 proto dhcp metric 1024
ip route append default via 10.2.0.1 dev eth2 metric 2048
ip -6 route add default via fe80::1 dev eth0 proto ra metric 100
ip -6 route add default via fe80::1 dev eth1 metric 1024

list_routes() { ip -4 route show default && ip -6 route show default; }
expected=$(list_routes | sed 's/ linkdown//')
for _ in 1 2; do
  "$(dirname "$0")/../../deploy/bitlark-initial-window" 2>/dev/null
  diff <(echo "$expected") <(list_routes | sed 's/ linkdown//; s/ initcwnd 64//')
  diff <(printf '%s\n' '10.0.0.1 eth0' '10.2.0.1 eth2' 'fe80::1 eth1') <(list_routes | awk '/initcwnd 64/ { print $3, $5 }')
done
