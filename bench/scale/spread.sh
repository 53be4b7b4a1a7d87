#!/bin/bash
# Usage: spread.sh PORT SERVER...
# Deals this machine's connections to the first server out to all of them, as a store's load balancer
# would. It needs root. `nft delete table ip spread` undoes it.
set -euo pipefail

port=$1
shift
mapfile -t addresses < <(for one in "$@"; do getent ahostsv4 "$one" | awk 'NR == 1 { print $1 }'; done)
turns=$(for turn in "${!addresses[@]}"; do echo "$turn : ${addresses[turn]}"; done | paste -sd ,)
nft -f - <<RULES
table ip spread {
  chain output {
    type nat hook output priority -100
    ip daddr ${addresses[0]} tcp dport $port dnat to numgen random mod $# map { $turns }
  }
}
RULES
