#!/bin/bash
# Usage: ledger.sh BUNDLE KEYS_DIR DATA_DIR THIS_HOST LEDGER_HOST...
# Runs this host's etcd member, and the server of barrier.py, until it is killed.
set -euo pipefail

bundle=$1 keys=$2 data=$3 host=$4
shift 4

ulimit -n "$(ulimit -Hn)" # every machine keeps connections open
/usr/bin/python3 "$(dirname "$0")/barrier.py" &
trap "kill $!" EXIT
members=$(for one in "$@"; do echo "$one=https://$one:2380"; done | paste -sd ,)
security=()
for side in "" peer-; do
  security+=("--${side}client-cert-auth" "--${side}trusted-ca-file" "$keys/ca.crt"
    "--${side}cert-file" "$keys/member.crt" "--${side}key-file" "$keys/member.key")
done
"$bundle/bin/etcd" --name "$host" --data-dir "$data" --initial-cluster "$members" \
  --listen-client-urls https://0.0.0.0:2379 --advertise-client-urls "https://$host:2379" \
  --listen-peer-urls https://0.0.0.0:2380 --initial-advertise-peer-urls "https://$host:2380" \
  --heartbeat-interval 50 --election-timeout 500 --auto-compaction-retention 5m \
  --logger zap --log-level error "${security[@]}"
