#!/bin/bash
# Usage: merges.sh BUNDLE KEYS_DIR SCRATCH LEDGER_HOST THIS_HOST MACHINES WORKERS JOB ARGUMENT...
# Runs this machine's share of merge_bench, which must have been copied into the bundle's bin/.
# One of the machines prints the times. Give each run a name, JOB, that the ledger has not seen.
set -euo pipefail

bundle=$1 keys=$2 scratch=$3 ledger=$4 host=$5 machines=$6 workers=$7 job=$8
shift 8

chmod 600 "$keys/secret"
trap 'rm -rf "$scratch/$job"' EXIT
"$bundle/bin/blockwork" node --name "$host" --listen "$host" --store "$scratch/$job" \
  --machines "$machines" --processes "$workers" --secret "$keys/secret" --job "$job" \
  --ledger "https://$ledger:2379" --ledger-ca "$keys/ca.crt" \
  --ledger-cert "$keys/client.crt" --ledger-key "$keys/client.key" \
  -- "$bundle/bin/merge_bench" "$@"
