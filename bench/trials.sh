#!/bin/bash
# TRIAL: trials.sh STEP times the switches of this commit. It prints seconds, processor seconds,
# commits, the merge's schedule, and the start of the answer.
TIMEFORMAT='%R %U+%S'
run() {  # VARIABLES OPTIONS
  rm -rf build/job
  t=$( { time env $1 $PRE build/bin/blockwork drill $load $layout $2 --json --dir build/job >build/out 2>build/err; } 2>&1)
  echo "$1 $2: $t $(python3 -c "import json;o=json.load(open('build/out'));m=o['merges'][0];print(o['commits'],*m['schedule'],'/',m['split_levels'],m['swap_levels'],o['answer'][:3])")"
}
mpi() {
  t=$( { time mpirun --allow-run-as-root --oversubscribe -n 16 ${1---mca btl tcp,self --mca btl_tcp_if_include lo} build/drill_mpi $load >build/out; } 2>&1)
  echo "mpi: $t $(cut -c13-15,50- build/out)"
}
profile() {
  PRE="perf record -q -F 1000 -o build/perf" run "$@"
  perf report -i build/perf --sort dso 2>/dev/null | grep % | grep -v '^#' | head -5 | awk '{print $1,substr($2,1,9)}' | xargs
  perf report -i build/perf --sort sym 2>/dev/null | grep % | grep -v '^#' | head -45 |
    sed 's/(anonymous namespace):://g; s/bw:://g; s/\[.\]//' | awk '{print $1,substr($2,1,28)}' | tr -d "'\""
}
layout="--machines 4 --processes 4"
small="--ghost-bytes 256 --state-bytes 1024"
merge="--blocks 4,4,4 --rounds 10000 $small --merge-every 1"
fine="--blocks 64,32,32 --rounds 300 $small"
large="--blocks 4,4,4 --rounds 40 --merge-every 1 --merge-bytes 4194304"
states="--blocks 8,8,8 --rounds 8 --state-bytes 1048576 --ghost-bytes 256"
case $1 in
  1) load=$merge; run; mpi; run; run TREE=1; run PLAIN=1; run KEEP=1; run SWAP=1 "--schedule 16,4"
     run SWAP=1 "--schedule 4,4,4"; run SWAP=2 "--schedule 4,4,4"; run SWAP=2 "--schedule 16,2,2"; run "" "--recovery rollback"
     layout="--machines 1 --processes 16"; mpi ""; run; run TREE=1; run SWAP=1 "--schedule 4,16"; run SWAP=2 "--schedule 4,4,4" ;;
  2) load=$fine; run; mpi; run; for v in NO_FIT=1 SLICE=100 SLICE=1600 BAND=1 BAND=4 CYCLE=32 CYCLE=128 PLAIN=1; do run $v; done
     run "NO_FIT=1 SLICE=100"; run "" "--recovery rollback"; run "" "--merge-every 300"; mpi ;;
  3) load=$large; run; mpi; run; run PLAIN=1; run "" "--recovery rollback"; mpi
     for s in "2 2,2,4,4" "2 4,4,4" "1 4,4,4" "1 4,16" "3 4,4,4" "2 4,2,8" "0 2,2,2,2,2,2" "3 2,2,4,2,2"; do run SPLIT=${s% *} "--schedule ${s#* }"; done
     load=$states; run; for v in A=1 DIRECT=second DIRECT=all PLAIN=1; do run $v "--commit every"; done ;;
  4) for shape in 31,20,7 22,15,13 5,26,30 17,7,32; do
       load="--blocks $shape --rounds 25 --ghost-bytes 16384 --merge-every 50 --hot fixed"; echo $shape; mpi; run
       case $shape in 5,*|17,*) run INSIDE=1;; *) run PLAIN=1; run "" "--recovery rollback";; esac
       load=${load/fixed/moving}; mpi; run
     done ;;
  5) load=$fine; profile ;;
  6) load=$large; profile ;;
  7) load=$states; profile "" "--commit every" ;;
  8) load="--blocks 22,15,13 --rounds 50 --ghost-bytes 16384 --merge-every 50 --hot fixed"; profile ;;
  9) load=$merge; profile ;;
  11|12|13) load=$merge; run; mpi; run NO_SPIN=1; run TREE=1; run PLAIN=1; run KEEP=1; run "" "--recovery rollback"; run SWAP=2 "--schedule 4,4,4"
     layout="--machines 1 --processes 16"; mpi ""; run; run TREE=1; run "TREE=1 NO_SPIN=1"; run NO_SPIN=1
     layout="--machines 4 --processes 4"; load=$fine; run; run NO_FIT=1 ;;
  14) load="--blocks 31,20,7 --rounds 100 --ghost-bytes 16384 --merge-every 50 --hot fixed"; run; run HUGE=1; run; run HUGE=1; run PLAIN=1 ;;
  15) load=$merge; profile ;;
esac
