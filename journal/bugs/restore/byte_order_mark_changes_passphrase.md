# A byte order mark became part of the secrets' passphrase

Found by a model that wrote none of the code.

**Symptom.** `init` accepted a passphrase file with a byte order mark, or in UTF-16. The same passphrase, typed into a new file, did not open `secrets.backup`.

**Cause.** The passphrase is the raw bytes of the first line.

**Fix.** `init` refuses such a file. `secrets restore` still takes the raw bytes, so an existing backup opens with its original file.

**Test.** `Faults.byte_order_mark_changes_passphrase`.
