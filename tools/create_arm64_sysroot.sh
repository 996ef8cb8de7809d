#!/bin/bash
# Usage: create_arm64_sysroot.sh DIRECTORY
# Unpacks Debian's arm64 builds of the agent's libraries into DIRECTORY. Needs no privilege, and leaves the host's
# package database alone.
set -euo pipefail

sysroot=$(realpath --canonicalize-missing "$1")
[[ ! -e $sysroot/complete ]] || exit 0
read -r -a packages < <(sed -n 's/^arm64-sysroot //p' "$(dirname "$0")/packages.txt" | xargs)

state=$sysroot/apt
mkdir -p "$state"/{lists/partial,cache,packages}
touch "$state/status"
apt_get=(apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o APT::Sandbox::User="$(id -un)"
  -o Dir::State::Lists="$state/lists" -o Dir::State::Status="$state/status" -o Dir::Cache="$state/cache")
"${apt_get[@]}" update
(cd "$state/packages" && "${apt_get[@]}" download "${packages[@]}")
for package in "$state"/packages/*.deb; do dpkg-deb --extract "$package" "$sysroot"; done
rm -r "$state"
touch "$sysroot/complete"
