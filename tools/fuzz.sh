#!/bin/bash
# Runs every fuzz target, or those in $TARGETS. Each keeps its corpus, log and failing inputs in DIRECTORY/TARGET.
# Usage: fuzz.sh FUZZER DIRECTORY JOB_COUNT [LIBFUZZER_FLAG...]
set -euo pipefail
fuzzer=$1 directory=$2 job_count=$3
shift 3

run_target() {
  local output=$directory/$1
  mkdir -p "$output/corpus"
  # Leaks are found at exit. A check per input would run most inputs twice, because a group's history grows.
  if "$fuzzer" "$1" "$output/corpus" -artifact_prefix="$output/" -max_len=4096 -timeout=60 -detect_leaks=0 "${@:2}" \
    2>"$output/log"; then
    echo "$1: $(tail -n 1 "$output/log")"
  else
    echo "$1: FAILED"
    tail -n 60 "$output/log"
    return 1
  fi
}

export fuzzer directory
export -f run_target
# shellcheck disable=SC2016,SC2086
printf '%s\n' ${TARGETS:-$("$fuzzer")} | xargs -P "$job_count" -I '{}' bash -c 'run_target "$@"' - '{}' "$@"
