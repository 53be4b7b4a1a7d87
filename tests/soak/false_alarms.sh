#!/bin/bash
# No healthy machine is evicted under packet loss, on a full link, on slow first connections, or on a
# crowded core: 20 runs of each. Needs root. Takes the options of false_alarms.py.
exec /usr/bin/python3 "$(dirname "$0")/../cluster/false_alarms.py" "$@"
