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

They are kept, for 5 to 20%. g++ still instantiates the templates in every file. [Unity builds](#unity-builds) share that work.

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

## Unity builds

150 CPU-minutes were about 85 minutes on 2 cores, against CI's limit of 90. The files are small and each includes the same
libraries, so the cost follows the number of translation units. CPU-seconds with precompiled headers for g++, file by file
and as one unit, one run each at a load average of about 50:

| Target | Files | `-O3` | Sanitizers | clang-tidy |
|---|---|---|---|---|
| `gateway_tests` | 6 | 67, 17 | 121, 44 | 59, 10 |
| `stackbond_ctl_setup` | 7 | 28, 12 | 41, 26 | 36, 11 |
| `stackbond_group` | 9 | 43, 21 | 98, 57 | 53, 15 |
| `stackbond_live` | 7 | 62, 29 | 108, 60 | 55, 16 |
| Ratio of the sums | | 0.40 | 0.51 | 0.26 |

On the whole tree and the same loaded machine, clang-tidy now takes 12 CPU-minutes (40 before), the sanitizer build 44 and its
tests without real processes 7. The release build takes 25 for the programs and 9 for the tests. The largest compiler
process has 1.6 GiB. With the remaining tests, `make test` thus takes about 100 CPU-minutes. That is a sum of parts, and it was not
timed as a whole.

- **The released programs are still compiled file by file,** which costs about 15 CPU-minutes. That keeps their machine code as it
  was measured, finds missing includes in `src/` and `lab/`, and keeps a name collision from breaking `make build`.
- **About 20 file-local names collided.** One pair was a real duplicate. In one more case a file-local `to_seconds(timeval)`
  hid the general function from the files after it, which the compiler reported.
- **The planted defects replace whole object files at link time,** so their originals stay out of the units. So does generated
  Protocol Buffers code, whose files all have the same local names.
- **clang-tidy reports the same findings.** A file with a violation of 27 of the 28 checks gave the same 27 lines alone and inside
  a unit. The attempt for `bugprone-dangling-handle` was reported in neither.

With the parsing shared, code generation is 77% of a sanitizer unit. These flags were compared on one unit each, with all
variants sharing one CPU, because side by side on a loaded machine the same work varied by 50%:

| Added flags | CPU time | Why not taken |
|---|---|---|
| `-g0` | Unchanged | |
| `-fno-inline-functions-called-once` | -1% | It seemed to gain 47% side by side. That was noise. |
| `--param ggc-min-expand=400 --param ggc-min-heapsize=786432` | -11% | It needs 30% more memory, which limits the jobs. |
| `-Og` | -13% and -19% | It would slow the simulator's tests. |
| `-Og` with ASan checks as calls | -26% | It would have to be limited to code that no simulation runs, for about 7 CPU-minutes and a list of targets to maintain. |

## The order of the stages

Before 0.4.0, `make test` took 33 minutes on 32 virtual CPUs, and 42 on another machine. The release build started 3.4 minutes late, because make queued it
behind its prerequisite. The sanitizer tests ran for 400 s with 16 jobs, mostly alone. The longest tests started last. One run of each variant, the second beside other work:

| Stage | Before | All builds first, then all tests; 8 real-time jobs |
|---|---|---|
| Builds and unit tests | 942 s | 1,180 s: 757 s of builds, 298 s of sanitizer tests, 124 s of release tests |
| Real-time tests | 427 s with 5 jobs | 349 s, with 200 s of timeouts among its 2,556 s of tests |

The guess of 7 minutes less was wrong. With all 32 CPUs busy, a simulation took twice as long, so idle CPUs had been worth less than they seemed. Each barrier
added a period with few busy CPUs, and the release build under `nice` ended four minutes after the other. Two real-time tests met races in their set-up that five jobs had not shown.

What remains has not been timed as a whole: all four stages start at once, only clang-tidy and the earlier releases run under `nice`, the sanitizer tests get every
CPU, the regression seeds run in parallel (231 s in series), and long tests start first. Real-time tests run five at a time again. Five tests that moved from
`make test-long` add about one minute. Not tried: one CPU for the fault scripts that mostly wait. It would save about 2 minutes, and put three etcd members on one CPU.

## ThreadSanitizer and arm64

ThreadSanitizer needs a third build of nearly everything, and then runs the real-process tests again. arm64 needs a
download and a fourth, smaller build. Both are targets of their own and not part of CI.

Without suppressions, one run gave 821 reports even with gRPC's own frames suppressed, in Abseil, OpenSSL and upb as
gRPC's threads call them. Debian's gRPC is not instrumented. `tools/thread_sanitizer.suppressions` lists those libraries,
so a race that only passes through one of them is not reported.

Before 0.4.0, 463 tests ran under ThreadSanitizer on shared CPUs. They gave two reports, neither of the product's code: libstdc++'s character cache, and a deletion on a
gRPC thread. Nine tests failed there without a report, so `make test-long` does not call this target.
