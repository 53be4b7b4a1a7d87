#!/bin/bash
# This is `make test`. It runs every stage of the Makefile, says how long each took, and shows the
# output of those that fail. The output of all is in build/test-logs/.
#
# Tests on real processes spend much of their time waiting, but they have real timeouts, and a
# fuzzer's 10 s are worth only the processor time that it gets. So each of those stages has the
# machine to itself. A low priority for other work is not enough: it means nothing to the disk, nor
# to the host of a virtual machine (journal/bugs/compilers-starve-the-timed-tests.md).
# Compiling, linting and simulating care little for the clock, and run side by side before them.
set -uo pipefail
cd "$(dirname "$0")/.."
: "${JOBS:=$(nproc)}"
logs=build/test-logs
rm -rf $logs
mkdir -p $logs

# Usage: in_turn STAGE...
in_turn() {
  local stage began verdict
  for stage; do
    began=$SECONDS verdict=passed
    make --no-print-directory JOBS="$JOBS" "$stage" </dev/null >"$logs/$stage.log" 2>&1 ||
      verdict=FAILED
    printf '%-24s %s in %4d s, from %4d to %4d s\n' "$stage" $verdict $((SECONDS - began)) "$began" $SECONDS |
      tee -a $logs/times
  done
}

# Usage: beside STAGE...
# A small machine has no idle cores. There the stages run before this returns.
beside() {
  if ((JOBS < 16)); then
    in_turn "$@"
  else
    (
      trap - INT  # or a background job would ignore Ctrl-C
      JOBS=$((JOBS / 2))
      in_turn "$@"
    ) &
  fi
}

has_passed() { grep -q "^$1  *passed" $logs/times; }

echo "Each stage of the tests reports when it ends. Its output is in $logs/."
beside s3-server
in_turn everything
wait
if has_passed everything; then
  beside compile-address run-address-simulations
  beside venv docs-tools compile-thread compile-fuzz
  beside run-simulations
  beside run-lint
  wait
  in_turn run-unit run-cluster run-python run-thread run-address run-fuzz
fi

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
