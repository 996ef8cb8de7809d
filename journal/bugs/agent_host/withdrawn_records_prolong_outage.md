# Withdrawn DNS records prolong an outage

**Found by** a model that wrote none of the code. By reading, it is a regression of eb89d02 that 74c1586 leaves open, and 15c68c6
does not have it. That release was not run.

**Symptom.** 24 published addresses became unreachable, and were then replaced by one record. A UDP channel returned 43 s after that
change. A TCP channel had no service for the 130 s observed.

**Cause.** `ServerResolver::handle_result` keeps all former addresses of a family in which none works. The channel tries them in turn,
and after a few seconds of silence each attempt takes seconds.

**Test.** `tests/faults/withdrawn_records_prolong_outage.py`. The delay depends on a random index, so it does not show in every run.
