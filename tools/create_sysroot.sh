#!/bin/bash
# Usage: create_sysroot.sh ARCHITECTURE GROUP DIRECTORY
# Unpacks Debian's builds of a group of packages.txt for ARCHITECTURE into DIRECTORY. Needs no privilege, and leaves the
# host's package database alone.
set -euo pipefail

architecture=$1 group=$2
sysroot=$(realpath --canonicalize-missing "$3")
list_packages() { sed -En "s/^$1(-$architecture)? //p" "$(dirname "$0")/packages.txt" | xargs; }
read -r -a packages < <(list_packages "$group")
read -r -a source_packages < <(list_packages "$group-source")
contents="${packages[*]} ${source_packages[*]}"
[[ ! -e $sysroot/complete || $(<"$sysroot/complete") != "$contents" ]] || exit 0

state=$sysroot/apt
mkdir -p "$state"/{lists/partial,cache,packages}
touch "$state/status"
# shellcheck disable=SC2016 # apt-get expands these fields.
apt-get indextargets --format '$(REPO_URI) $(RELEASE) $(COMPONENT)' 'Origin: Debian' 'Created-By: Packages' | sort -u |
  sed 's/.*/deb &\ndeb-src &/' >"$state/sources.list"
apt_get=(apt-get -qq -o APT::Architecture="$architecture" -o APT::Architectures="$architecture"
  -o APT::Sandbox::User="$(id -un)" -o Dir::Etc::SourceList="$state/sources.list" -o Dir::Etc::SourceParts=-
  -o Dir::State::Lists="$state/lists" -o Dir::State::Status="$state/status" -o Dir::Cache="$state/cache")
"${apt_get[@]}" update
cd "$state/packages"
"${apt_get[@]}" download "${packages[@]}"
for package in *.deb; do dpkg-deb --extract "$package" "$sysroot"; done
# The shared libraries, on which the packages of a cross build depend.
printf '%s\n' lib*.deb | sed -n '/-dev_/!s/_.*//p' >"$sysroot/library_packages"
for package in "${source_packages[@]}"; do
  "${apt_get[@]}" source --download-only "$package"
  mkdir -p "$sysroot/usr/src/$package"
  tar --extract --file "$package"_*.orig.tar.bz2 --directory "$sysroot/usr/src/$package" --strip-components=1
done
rm -r "$state"
echo "$contents" >"$sysroot/complete"
