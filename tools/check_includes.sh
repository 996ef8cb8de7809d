#!/bin/bash
# Usage: check_includes.sh [SOURCE_DIRECTORY]
# Checks the direction of includes. A directory of src/ or lab/ may include only itself and the directories that precede
# it in CMakeLists.txt or lab/CMakeLists.txt. The sans-I/O code includes nothing that has sockets or threads.
set -euo pipefail
cd "${1:-$(dirname "$0")/..}"
exit_status=0

report_error() {
  echo "error: $1" >&2
  exit_status=1
}

# Usage: forbid_includes PATTERN GREP_ARGUMENT...
forbid_includes() {
  if grep --recursive --line-number --extended-regexp "^ *# *include *[\"<]($1)" "${@:2}"; then
    report_error "the files above may not include $1"
  fi
}

# Usage: check_order ROOT LIST_FILE INCLUDE_PREFIX FORBIDDEN_PATTERN
check_order() {
  local directories directory index forbidden=$4
  read -r -a directories < <(sed -n 's/^foreach(directory \(.*\))$/\1/p' "$2")
  for ((index = ${#directories[@]} - 1; index >= 0; --index)); do
    forbid_includes "$forbidden" "$1/${directories[index]}"
    # A quotation mark ends the pattern, because the C library has a directory net/ too.
    forbidden+="|$3${directories[index]}/.*\""
  done
  while read -r directory; do
    [[ " ${directories[*]} " == *" $directory "* ]] || report_error "$2 does not list $1/$directory"
  done < <(find "$1" -name '*.h' -o -name '*.cpp' | cut -d / -f 2 | sort --unique)
}

check_order src CMakeLists.txt '' 'lab/|tests/|bench/'
check_order lab lab/CMakeLists.txt lab/ 'tests/|bench/'
# Other forms of a path would evade the order.
forbid_includes '\.\./|src/' src lab
forbid_includes 'net/|monitoring/|ledger/etcd/|[a-z]+/daemon/|sys/|netinet/|grpcpp/|unistd\.h|thread>|fstream>' \
  --exclude-dir=daemon --exclude-dir=etcd src/{wire,multilink,ledger,group,server,gateway,agent,radius}
# The programs share no code of their own, and the agent builds without Protocol Buffers.
forbid_includes 'group/|server/' src/gateway
forbid_includes 'ledger/|group/|monitoring/|server/|gateway/' src/agent
exit "$exit_status"
