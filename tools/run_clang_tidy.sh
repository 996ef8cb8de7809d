#!/bin/bash
# Usage: run_clang_tidy.sh FILE
# Prints nothing unless there is a finding. Compiler warnings are left to g++. Delayed parsing skips the library
# templates that the file never instantiates (journal/test_time.md).
if ! output=$(clang-tidy -p "${BUILD_DIRECTORY:-build/lint}" --quiet --extra-arg=-w \
  --extra-arg=-fdelayed-template-parsing "$1" 2>&1); then
  echo "$output" >&2
  exit 1
fi
