#!/bin/bash
# A merge of values over 2 GB, between two machines. Needs about 30 GB of memory and 5 GB of disk.
set -euo pipefail
cd "$(dirname "$0")/../.."
folder=$(mktemp -d build/huge-merge.XXXXXX)
trap 'rm -rf "$folder"' EXIT
build/bin/huge_merge --machines 2 --processes 1 --json --dir "$folder"
