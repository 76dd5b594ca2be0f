#!/usr/bin/env bash
# Usage: scripts/filter-lab-acks.sh DEVICE SUBNET
#
# Discards the bare TCP acknowledgements of the lab's public ports, which are 40% of a host's packets. The next
# request or response carries them. Run it as root on each disposable host of a run, and only on a network that
# loses no packets: a retransmission then takes 2.6 s. DEVICE must have no link-layer header, like a TUN device.
# Do not use it with --parts, whose streamed responses have no next request. See journal/scale-runs.md.
set -euo pipefail

device=${1:?expected DEVICE and SUBNET}
subnet=${2:?expected DEVICE and SUBNET}

# Classic BPF. Each instruction is: code, jump if true, jump if false, operand.
program=(
  "40 0 0 2" "21 0 10 52"     # The IP packet has 52 bytes,
  "48 0 0 9" "21 0 8 6"       # is TCP,
  "48 0 0 33" "21 0 6 16"     # and has only the ACK flag.
  "40 0 0 20" "53 0 2 16384"  # Its source port,
  "40 0 0 22" "53 2 0 16384"  # or else its destination port, is below 16384
  "69 1 0 3"                  # and a multiple of 4.
  "6 0 0 4"                   # TC_ACT_STOLEN
  "6 0 0 0"                   # TC_ACT_OK
)
tc qdisc add dev "$device" clsact
tc filter add dev "$device" egress bpf direct-action bytecode "${#program[@]},$(IFS=,; echo "${program[*]}")"

# A held poll must not be retransmitted, and a large response must need no acknowledgement.
read -ra route < <(ip route show "$subnet" dev "$device")
ip route change "${route[@]}" dev "$device" rto_min 2600ms congctl cubic initcwnd 200
sysctl -qw net.ipv4.tcp_rmem="4096 2097152 33554432"
