# Programs aborted when standard error was unwritable

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** With standard error on a full disk, each of the six programs ended with SIGABRT instead of its documented exit
status.

**Cause.** `fmt::print` throws on a write error, and it ran inside the outermost exception handler.

**Fix.** All such messages go through `print_to_standard_error`, which ignores the error.

**Test.** `tests/faults/daemon/unwritable_standard_error_aborts.py`.
