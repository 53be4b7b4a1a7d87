#!/bin/bash
# Usage: keys.sh BUNDLE KEYS_DIR LEDGER_HOST...
# Makes the secret and etcd's certificates. Copy KEYS_DIR to every machine.
set -euo pipefail

blockwork=$(realpath "$1")/bin/blockwork
mkdir -p "$2"
cd "$2"
shift 2

issue() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 \
    -subj "/O=$1" -keyout "$1.key" -out "$1.crt" "${@:2}" 2>/dev/null
}
signed=(-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE)
# etcd's gateway calls its own member on the loopback address.
names=$(printf 'DNS:%s,' "$@")IP:127.0.0.1
issue ca
issue member "${signed[@]}" -addext extendedKeyUsage=serverAuth,clientAuth -addext "subjectAltName=$names"
issue client "${signed[@]}" -addext extendedKeyUsage=clientAuth
rm -f ca.key secret
"$blockwork" secret secret
