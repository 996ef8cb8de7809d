#!/bin/bash
# Usage: run_thread_tests.sh BUILD_DIRECTORY JOB_COUNT LABEL...
# Runs the tests of a ThreadSanitizer build. Fails if any process reports a race, even one that a test then kills.
set -euo pipefail

build_directory=$(realpath "$1")
job_count=$2
labels=$(IFS='|' && echo "${*:3}")
report_directory=$build_directory/reports
rm -rf "$report_directory"
mkdir "$report_directory"

export TSAN_OPTIONS
TSAN_OPTIONS="log_path=$report_directory/report suppressions=$(realpath "$(dirname "$0")")/thread_sanitizer.suppressions"
exit_status=0
# g++ 12's runtime cannot handle the address randomization of recent kernels. It also turns vfork() into fork(), so a
# child cannot report a missing program.
setarch --addr-no-randomize ctest --test-dir "$build_directory" --label-regex "^($labels)\$" --parallel "$job_count" \
  --exclude-regex ProcessTest.MissingProgramIsNamed --output-on-failure --no-tests=error --timeout 900 || exit_status=$?
if grep --recursive --with-filename '^SUMMARY' "$report_directory"; then exit_status=1; fi
exit "$exit_status"
