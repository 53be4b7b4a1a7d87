#!/bin/bash
# Builds the fuzzers under ASan and UBSan, and runs them side by side: tests/fuzz/run.sh SECONDS
# With --build in place of the seconds, it only builds them.
# An input that fails is left in build-fuzz/; give it to build-fuzz/bin/NAME to replay it.
set -euo pipefail
seconds=${1:?usage: tests/fuzz/run.sh SECONDS}
cd "$(dirname "$0")/../.."

tools/install_packages.sh build test clang
cmake -S . -B build-fuzz -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER=clang++-19 \
  -DBLOCKWORK_SANITIZE=address \
  -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link
ninja -C build-fuzz -j "${JOBS:-$(nproc)}" fuzzers
[ "$seconds" != --build ] || exit 0

declare -A pids
for source in tests/fuzz/*_fuzz.cpp; do
  name=$(basename "$source" .cpp)
  mkdir -p "build-fuzz/corpus/$name"
  # No input of 20 kB has a reason to ask for 64 MB: that would be a length taken on trust.
  "build-fuzz/bin/$name" -max_total_time="$seconds" -max_len=20000 -malloc_limit_mb=64 -timeout=60 \
    -artifact_prefix="build-fuzz/$name-" "build-fuzz/corpus/$name" >"build-fuzz/$name.log" 2>&1 &
  pids[$name]=$!
done

status=0
for name in "${!pids[@]}"; do
  if wait "${pids[$name]}"; then
    echo "$name: $(tail -n 1 "build-fuzz/$name.log")"
  else
    tail -n 60 "build-fuzz/$name.log"
    echo "$name: FAILED"
    status=1
  fi
done
exit $status
