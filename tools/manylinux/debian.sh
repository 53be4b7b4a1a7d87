# Sourced. Fetches Debian's packages and sources as any user, from the mirror that this machine's
# apt already uses. apt checks their signatures, and nothing is installed.

# Usage: debian_mirror LABEL, where LABEL is Debian or Debian-Security.
debian_mirror() {
  apt-get indextargets --format '$(REPO_URI)' "Label: $1" | sed -n 1p | grep . ||
    { echo "apt knows no mirror of $1. Run apt-get update first." >&2; return 1; }
}

# The oldest release that the mirrors carry. Once it has moved to Debian's archive, name that here.
old_release=bullseye
old_mirror() { echo "${BLOCKWORK_OLD_MIRROR:-$(debian_mirror Debian)}"; }

# Usage: private_apt STATE_DIR SOURCE_LINES. Afterwards, `fetch ARGUMENT...` is an apt-get that
# knows only those sources.
private_apt() {
  mkdir -p "$1/lists/partial"
  echo "$2" >"$1/sources.list"
  apt_options=(-qq -o "Dir::Etc::SourceList=$1/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o "Dir::State::Lists=$1/lists" -o "Dir::Cache=$1" -o Dir::State::Status=/dev/null
    -o "APT::Sandbox::User=$(id -un)" -o Acquire::Languages=none)
  fetch update --error-on=any
}

fetch() { apt-get "${apt_options[@]}" "$@"; }

# Usage: use_release STATE_DIR. The release that the tests run on, with its security fixes.
use_release() {
  local main security
  main="$(debian_mirror Debian) bookworm main"
  security="$(debian_mirror Debian-Security) bookworm-security main"
  private_apt "$1" "$(printf '%s\n' {deb,deb-src}" $main" {deb,deb-src}" $security")"
}

# Usage: unpack_packages DIR PACKAGE...
unpack_packages() {
  local into=$1 downloads package
  downloads=$(mktemp -d)
  (cd "$downloads" && fetch download "${@:2}")
  mkdir -p "$into"
  for package in "$downloads"/*.deb; do dpkg-deb --extract "$package" "$into"; done
  rm -r "$downloads"
}

# Usage: unpack_source DIR SOURCE_PACKAGE [--skip-patches]
unpack_source() {
  local downloads
  downloads=$(mktemp -d)
  (cd "$downloads" && fetch source --only-source --download-only "$2" >/dev/null)
  dpkg-source -q --no-check --no-copy "${@:3}" --extract "$downloads"/*.dsc "$1"
  rm -r "$downloads"
}
