#!/bin/bash
# Random faults on separate machines, while jobs write tables and fields. Needs root.
exec "$(dirname "$0")/faults.sh" --output "$@"
