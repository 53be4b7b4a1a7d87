#!/bin/bash
# Usage: enter.sh ROOT SHARED_DIR USER_ID COMMAND...
# Runs the command inside ROOT, in SHARED_DIR, which is all that it sees of this machine's files.
# The mounts are in a namespace of their own, so they end with the command.
exec unshare --mount bash -ec '
  mkdir -p "$1$2"
  for folder in /dev /proc /sys "$2"; do mount --rbind "$folder" "$1$folder"; done
  exec unshare --root "$1" --wd "$2" --setgid "$3" --setuid "$3" -- "${@:4}"' enter "$@"
