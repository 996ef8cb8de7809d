# Renaming a pool ended its reservation

Found by a model that wrote none of the code, in the role of an operator.

**Symptom.** After `pool set public --name business`, ordinary subscribers got addresses of that `--manual` pool.

**Cause.** CLI11 assigns `false` to the `std::optional<bool>` of an absent flag. No test ran `pool set`.

**Fix.** The flag has a callback, which runs only if it is given. No other flag has an optional variable.

**Test.** `Faults.command_changes_other_setting` runs every option of the commands that change settings, and compares all settings before and after. It reads the options from `--help`.
