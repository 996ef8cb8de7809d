# A site with a rotated key was refused as unknown

**Found by** a model that wrote none of the code.

**Symptom.** After `rotate-key`, a site got `unknown_subscriber`, waited for that refusal's long delay, and did not fall back meanwhile. The
status kept the refusal while the site was connected. Rarely a rotation did not complete.

**Causes and fixes.**

- A channel joins with the request of its session, which has the old key. An owner knew that request, but the coordinator of a bundle without an owner
  only compared keys. It now knows the record's sessions too, and the agent ignores `unknown_subscriber` for a key that it has replaced.
- A reload just after the command reached the owner before the new record did. The agent now repeats the request for 2 s before it believes a refusal,
  and clears the status when the key is accepted.
- The agent took any announcement for the acceptance of its new key, also the answer to a channel's join under the old one.

**Test.** The three key tests of `Redial` in `tests/subscribers`.
