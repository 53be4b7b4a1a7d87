#!/bin/bash
# Every parser of bytes from a disk or the network, for ten minutes.
exec "$(dirname "$0")/../fuzz/run.sh" "${FUZZ_SECONDS:-600}"
