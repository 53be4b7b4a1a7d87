#!/bin/bash
# Seconds from launch to a checked list in the program, after `ninja -C build gather_bench`.
set -e
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
while read -r blocks megabytes machines; do
  TIMEFORMAT="$megabytes MB in $blocks blocks on $machines machines: %R s"
  time build/bin/gather_bench "$blocks" "$megabytes" --machines "$machines" --processes 2 \
    --dir "$dir/job" >/dev/null 2>&1 </dev/null
  rm -rf "$dir/job"
done <<END
64 0 4
1024 1024 1
1024 1024 8
65536 256 8
1024 1024 16
END
