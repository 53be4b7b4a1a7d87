#!/bin/bash
# This is `make test`. It runs every stage of the Makefile, says how long each took, and shows the
# output of those that fail. The output of all is in build/test-logs/.
#
# Tests on real processes spend much of their time waiting, but they have real timeouts, and a
# fuzzer's 10 s are worth only the processor time that it gets. So those stages run one at a time.
# Compiling, linting and simulating care nothing for the clock. They run beside the others, at a
# low priority. The idle class is too low: on a crowded host, it starves a seed until its alarm.
set -uo pipefail
cd "$(dirname "$0")/.."
: "${JOBS:=$(nproc)}"
logs=build/test-logs
rm -rf $logs
mkdir -p $logs

# Usage: in_turn STAGE...
priority=()
in_turn() {
  local stage began verdict
  for stage; do
    began=$SECONDS verdict=passed
    "${priority[@]}" make --no-print-directory JOBS="$JOBS" "$stage" </dev/null >"$logs/$stage.log" 2>&1 ||
      verdict=FAILED
    printf '%-24s %s in %4d s, from %4d to %4d s\n' "$stage" $verdict $((SECONDS - began)) "$began" $SECONDS |
      tee -a $logs/times
  done
}

# Usage: beside PRIORITY STAGE...
# A small machine has no idle cores. There the stages run before this returns, and $! has nothing to do.
beside() {
  if ((JOBS < 16)) || ! $1 true; then
    in_turn "${@:2}"
    true &
  else
    (
      trap - INT  # or a background job would ignore Ctrl-C
      priority=($1) JOBS=$((JOBS / 2))
      in_turn "${@:2}"
    ) &
  fi
}
needed_soon="nice -n 5"
when_idle="nice -n 15"

has_passed() { grep -q "^$1  *passed" $logs/times; }

echo "Each stage of the tests reports when it ends. Its output is in $logs/."
beside "$needed_soon" s3-server
in_turn everything
wait
if has_passed everything; then
  beside "$needed_soon" venv docs-tools; python=$!
  beside "$when_idle" compile-address run-address-simulations; address=$!
  beside "$when_idle" compile-thread compile-fuzz; thread=$!
  in_turn run-unit
  beside "$when_idle" run-simulations run-lint  # only now, as two ctests cannot share a build
  in_turn run-cluster
  wait $python && in_turn run-python
  wait $thread && in_turn run-thread
  wait $address && in_turn run-address
  wait && in_turn run-fuzz
fi
wait

# A stage that never ran has not passed, whatever the reason.
failed=
for stage in $({ cut -d ' ' -f 1 $logs/times; grep -o '^run-[a-z-]*' Makefile; } | sort -u); do
  has_passed "$stage" && continue
  failed+=" $stage"
  printf '\n======== %s\n' "$stage"
  [ -f "$logs/$stage.log" ] || { echo "It did not run."; continue; }
  grep -Ev '^\[[0-9]+/[0-9]+\] |^ *Start +[0-9]+: | Passed +[0-9.]+ sec$' "$logs/$stage.log"
done
printf '\n======== Summary\n'
(cd $logs && grep -sE 'tests passed|^[0-9]+ (passed|failed)|_fuzz: ' run-*.log)
cat $logs/times
echo "The tests took $SECONDS s.${failed:+ These stages did not pass:}${failed:- All passed.}"
[ -z "$failed" ]
