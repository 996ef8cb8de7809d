#!/bin/bash
# Checks the direction of includes: a directory of src/ may include only itself and the directories that precede it in
# CMakeLists.txt. The sans-I/O code includes neither the network layer nor the etcd client.
set -euo pipefail
cd "$(dirname "$0")/.."

read -r -a directories < <(sed -n 's/^foreach(directory \(.*\))$/\1/p' CMakeLists.txt)
exit_status=0

# Usage: forbid_includes PATTERN GREP_ARGUMENT...
forbid_includes() {
  if grep --with-filename --line-number --extended-regexp "^#include \"($1)/" "${@:2}"; then
    echo "error: the files above may not include from $1" >&2
    exit_status=1
  fi
}

forbidden='lab|tests|bench'
for ((index = ${#directories[@]} - 1; index >= 0; --index)); do
  forbid_includes "$forbidden" --recursive "src/${directories[index]}"
  forbidden+="|${directories[index]}"
done
forbid_includes 'net|ledger/etcd' --recursive --exclude-dir=daemon src/{group,server,gateway,agent}
forbid_includes 'ledger|group|server|gateway' --recursive src/agent
exit "$exit_status"
