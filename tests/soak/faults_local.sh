#!/bin/bash
# Random faults on local machines at full speed, through the pids and stores that status names.
exec "$(dirname "$0")/faults.sh" --local "$@"
