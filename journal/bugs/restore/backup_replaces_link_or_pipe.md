# A backup replaces a link or a pipe, and reports success

**Found by** a model that wrote none of the code.

**Symptom.** The link's target kept its outdated contents, and the pipe's reader got nothing.

**Cause.** `AtomicFile` renames over the path, whatever that is.

**Fix.** The backup follows links, and refuses anything but a regular file or a new name.

**Test.** `BackupPathTest.FollowsALinkAndRefusesAPipe`, `tests/faults/restore/backup_replaces_link_or_pipe.py`.
