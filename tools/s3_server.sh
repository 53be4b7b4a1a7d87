#!/bin/bash
# Usage: s3_server.sh FOLDER HOST:PORT [OPTION...]
#        s3_server.sh --build
# Serves FOLDER as S3, in the foreground, for tests and benchmarks. Each folder in it is a bucket, and
# its file system needs extended attributes. A file that is merely put there has no ETag.
#
# The server is versitygw, and the OPTIONs are its own. It is built once, as one static program that
# can be copied to other machines, and --build prints its path. Without Go the status is 3.
set -euo pipefail

version=v1.8.0  # Earlier ones may let several racing conditional writes win.
home=${S3_SERVER_DIR:-${XDG_CACHE_HOME:-$HOME/.cache}/blockwork}/versitygw-$version
if [ ! -x "$home/versitygw" ]; then
  PATH=$PATH:/usr/local/go/bin
  command -v go >/dev/null || { echo "The S3 server for tests needs Go 1.25 or later." >&2; exit 3; }
  mkdir -p "$home"
  (
    flock 9
    [ ! -x "$home/versitygw" ] || exit 0
    echo "Building versitygw $version into $home" >&2
    GOBIN=$home/new CGO_ENABLED=0 go install -ldflags=-s "github.com/versity/versitygw/cmd/versitygw@$version"
    mv "$home/new/versitygw" "$home"
  ) 9>"$home/lock"
fi
[ "${1:?give a folder for the objects}" != --build ] || exec echo "$home/versitygw"

mkdir -p "$1"
# These keys are not taken from the AWS_ variables, so that nobody's real ones are ever served.
export ROOT_ACCESS_KEY_ID=blockwork-test-id ROOT_SECRET_ACCESS_KEY=blockwork-test-secret
exec "$home/versitygw" --port "$2" --keep-alive --quiet --health /health "${@:3}" posix "$(realpath "$1")"
