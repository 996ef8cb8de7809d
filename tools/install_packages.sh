#!/bin/bash
# Usage: install_packages.sh GROUP...
# Installs the missing packages of these groups of packages.txt.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system: install the equivalents of tools/packages.txt by hand." >&2
  exit 0
fi

architecture=$(dpkg --print-architecture)
missing_packages=()
while read -r -a fields; do
  [[ " $* " == *" ${fields[0]%"-$architecture"} "* ]] || continue
  for package in "${fields[@]:1}"; do
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed* ]] || missing_packages+=("$package")
  done
done <"$(dirname "$0")/packages.txt"
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "Installing packages needs root or sudo. As root, run: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
