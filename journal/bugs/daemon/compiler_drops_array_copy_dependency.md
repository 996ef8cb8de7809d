# g++ 12 reads an array's element before the copy that fills it

**Found by** the end-to-end tests of the release build ([per_burst_link.md](../../per_burst_link.md)). Commit 104b39d hid it with
`-fno-strict-aliasing`, for builds with link-time optimization only, and did not show whether the compiler or our code was wrong.

**Symptom.** The server aborted in planned moves. In a release build of that commit's parent, `export_handover()` tests the flag of
`channels[0]` before the `rep movsq` that copies the array. The encoded size therefore depends on stale stack contents. With that build and 60 sites,
a drain passed, and a rolling restart aborted two of three servers with `check failed: size <= get_remaining_size()`.

**Cause.** A bug of g++ 12.2.0. A compiler plugin printed the following during that link:

- `std::optional<ChannelPath>` contains bytes, so it has `TYPE_TYPELESS_STORAGE` and may alias anything. The type of `std::array`'s
  member lacks that flag, although its main variant has it. The `std::array` therefore gets an alias set of its own.
- `alias_sets_conflict_p()` is false for that set and that of `bool`. The order is right until the pass `sched2` swaps the two.

[A patch for GCC](https://inbox.sourceware.org/gcc-patches/9cbb57b3-3e66-3618-217f-bf2689cc8825@codesourcery.com/1-a.txt) describes
wrong code from the same inconsistent flag. No compiler with that patch was tried.

The reduced case assigns one such array to another and reads an element. It has no cast and none of our code, and
**it needs no link-time optimization**.

| Build of the reduced case | Result |
|---|---|
| g++ with `-O2`, `-O3`, `-Os` or `-O3 -flto` | Wrong |
| `-O2` or `-O3 -flto`, with `-fno-strict-aliasing` | Right |
| `-O2`, with a `sizeof` of the element type before the array is instantiated | Right |
| g++ with `-O0` or the sanitizers; clang 14 with `-O3` | Right |
| As a constant expression, which rejects undefined behaviour, in both compilers | Right |

**Fix.** Every target of every g++ build now has `-fno-strict-aliasing`. `make build` and `make package` had it, except in the generated
Protocol Buffers code. `make agent`, the arm64 and static agents, and plain CMake builds did not. No wrong result is known in those.
Changing only the one type was rejected, because `TYPE_TYPELESS_STORAGE` is also missing on dozens of types in the agent's build.

**Cost.** The speed of those agents was not measured. The cross builds were not run again.

**Test.** `CompilerCheck.ArrayAssignmentChangesItsElements` is the reduced case. It fails in a release build without this change.
The rolling restart passes with the current release build.
