# A second owner's failure after a holder's crash loses its whole term

**Not fixed.** Found by the seeds 731001666 and 830005355, which is 2 of 14,000.

**Cause.** A bundle loses its holder and its owner, so the new holder has no position. The next owner learns from the site which packets are in doubt, and is cut off before it has
told the holder. The owner after it then has no write bound, and skips everything that the site retains, also the packets of the term in between. They count as `unconfirmed`.

The checker excuses early skips until a term has lasted 1 s, so it reports this only if the cut-off owner keeps the bundle for longer. I did not widen that: the site has the fact.

**Proposed fix.** The site reports, in an optional frame, its previous term and the end of its retained range at that term's start. The holder tells a new owner the first term that it has
granted in its tenure. If the site's previous term is not older, that end is a write bound.

**Test.** `WriteBoundKnownIssueTest`.
