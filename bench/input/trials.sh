#!/bin/bash
# Times the rivals of journal/chunk-cache.md: "make" writes the input, and no word runs each once.
set -e
bin=$PWD/build/bin store=$PWD/bench/input/store_as.py
mkdir -p /tmp/trials && cd /tmp/trials
if [ "$1" = make ]; then
  $bin/blockwork synth 4,21,2400,3600 --seed 5 -o wide.nc
  $bin/blockwork synth 228,6,536,800 --seed 6 -o long.nc
  $store wide.nc slice.nc slice zlib & $store wide.nc default.nc default zlib &
  $store long.nc t57.nc 57,1,134,200 zlib; wait; sync; exit
fi
run() {
  trial=$1 file=$2; shift 2; rm -rf job; TIMEFORMAT="$trial %2R %1U %1S"
  time BLOCKWORK_TRIAL=$trial $bin/blockwork census $file.nc --smooth 8 -o c.csv --dir job "$@" >/dev/null 2>&1
}
for file in slice default t57; do $bin/read_floor libdeflate 16 $file.nc | cut -c12-17; done
for file in wide long; do
  echo $file
  for trial in - populate collapse probe probe,populate probe,collapse; do run $trial $file --processes 16; done
done
echo wide, small window
for trial in probe probe,populate probe,collapse; do run $trial wide --processes 16 --window 1 --batch 1; done
for file in slice default t57; do
  echo $file
  for trial in - populate scratch collapse,scratch unthreaded; do run $trial $file --processes 16; done
done
for file in slice t57; do
  echo $file across
  cut=1,1,8,8; [ $file = t57 ] && cut=228,1,8,8
  for trial in cells alone stored; do run collapse,scratch,$trial $file --blocks $cut --machines 4 --processes 4; done
  run collapse,scratch $file --blocks $cut --processes 16
done
