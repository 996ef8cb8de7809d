# The time of `make test`

## Problem

`make test` took 10 minutes on 32 cores for 87 CPU-minutes, so three quarters of the machine was idle, and the code was
about to double. The stages ran one after another, and so did all tests with real processes.

## Compile time

CPU-seconds of g++ 12 for five files of different kinds, one run each on a loaded 32-core AMD EPYC virtual machine. The
noise is about 20%.

| Flags | Sum | Verdict |
|---|---|---|
| `-O3` | 39 | |
| `-O1` | 36 | The guess that the optimizer dominates was wrong. Most of the time is parsing and template instantiation. |
| `-O0` | 35 | |
| `-O1` with ASan and UBSan | 75 | Kept. |
| `-Og` with them | 56 | Not taken: the simulator tests would run without inlining. That cost was not measured. |
| `-O0` with them | 58 | |
| clang 14, `-O1` with them | 56 | Not taken: the sanitizers would no longer check the compiler that builds the release. |

Precompiled headers for the standard library, fmt, spdlog, Abseil and GoogleMock:

| Measurement | Without | With |
|---|---|---|
| 16 random files at `-O3`, each pair compiled at the same time | 104 s | 82 s |
| `multilink_tests` and its libraries at `-O3`, with the two headers' own build | 130 s | 117 s |
| The same with sanitizers | 212 s | 202 s |

They are kept, for 5 to 20%. g++ still instantiates the templates in every file. A unity build would share that work, but
files reuse the names in their anonymous namespaces, and it was not tried.

Two more options, each run once on the whole tree while other work loaded the machine:

| Option | Without | With | Verdict |
|---|---|---|---|
| clang-tidy with `-fdelayed-template-parsing` | 48 CPU-minutes | 40 | Kept. It does not check a template that no file instantiates. |
| ASan checks as calls (`--param=asan-instrumentation-with-call-threshold=0`) | 655 and 834 s, summed over the tests | 1,662 s | Not taken. Four random files compiled 23% faster, but the tests lose most of that. |

## Wall time

- From 16 cores on, lint and the two builds run at once, each with half of the jobs.
- Real-process tests mostly wait for timeouts, so one runs for every 8 cores. They still never run beside a compiler.
- The sanitizer build no longer compiles the end-to-end tests, which it never ran.
- clang-tidy no longer waits for the generated Protocol Buffers code to be compiled.

The gain of each of these by itself was not measured, because the machine was shared. At a load average of about 60,
the overlapped stages took 9.4 minutes, the sanitized real-process tests 14 s and the release ones 138 and 161 s. In all
that is about 150 CPU-minutes. Extrapolated to 2 cores, it is up to 75 minutes, plus 10 for the real-process tests in series.

## ThreadSanitizer and arm64

ThreadSanitizer needs a third build of nearly everything, and then runs the real-process tests again. arm64 needs a
download and a fourth, smaller build. Both are targets of their own and not part of CI.

Without suppressions, one run gave 821 reports even with gRPC's own frames suppressed, in Abseil, OpenSSL and upb as
gRPC's threads call them. Debian's gRPC is not instrumented. `tools/thread_sanitizer.suppressions` lists those libraries,
so a race that only passes through one of them is not reported.
