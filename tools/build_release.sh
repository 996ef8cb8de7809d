#!/bin/bash
# Usage: build_release.sh COMMIT agent|all OUTPUT_DIRECTORY JOBS
# Builds the agent or all programs of an earlier release from the repository's history, for the compatibility tests.
set -euo pipefail
commit=$1 programs=$2 output_directory=$3 job_count=$4
[[ ! -d $output_directory ]] || exit 0

work_directory=$output_directory.partial
mkdir -p "$work_directory/source"
git -C "$(dirname "$0")/.." archive "$commit" | tar --extract --directory "$work_directory/source"
options=(-DSTACKBOND_AGENT_ONLY=ON)
targets=(stackbond-agent)
if [[ $programs == all ]]; then
  options=(-DSTACKBOND_UNITY_BUILD=all -DSTACKBOND_PRECOMPILE_HEADERS=ON)
  targets+=(stackbond-{server,gateway,ledger,radius} stackbondctl)
fi
cmake -S "$work_directory/source" -B "$work_directory/build" -G Ninja --log-level=WARNING -DBUILD_TESTING=OFF \
  -DCMAKE_CXX_FLAGS='-O1 -w' -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld "${options[@]}"
cmake --build "$work_directory/build" --parallel "$job_count" --target "${targets[@]}"
mv "$work_directory/build/bin" "$output_directory"
rm -r "$work_directory"
