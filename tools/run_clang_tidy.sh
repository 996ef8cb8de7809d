#!/bin/bash
# Usage: run_clang_tidy.sh FILE
# Prints nothing unless there is a finding. Compiler warnings are left to g++.
if ! output=$(clang-tidy -p "${BUILD_DIRECTORY:-build/lint}" --quiet --extra-arg=-w "$1" 2>&1); then
  echo "$output" >&2
  exit 1
fi
