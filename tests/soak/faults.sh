#!/bin/bash
# Random faults on real processes: separate machines in network namespaces, on etcd. Needs root.
# Takes the options of campaign.py, such as --first 17 --faults 1 for one seed again.
exec /usr/bin/python3 "$(dirname "$0")/../cluster/campaign.py" "$@"
