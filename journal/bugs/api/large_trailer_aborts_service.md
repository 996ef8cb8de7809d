# One request without a token aborted the API

Found by a model that wrote none of the code, in a review of the API.

**Symptom.** A chunked request with a trailer field of 70,000 bytes ended `stackbondctl web` with `std::length_error`.

**Cause.** Boost 1.74 applies `header_limit` neither to trailers nor to a chunk's header, so only the read buffer of 80 KiB limited them. A field of 64 KiB throws, and nothing
caught an exception on the I/O thread or in a handler's thread.

**Fix.** The buffer has 32 KiB, and its overflow gives 431. An exception of a handler gives 500, and one on the I/O thread closes only its connection. The same search found two more
ends of a process: the mirror let the `std::invalid_argument` of a malformed pool record escape, and a management request above the stream's limit reached an assertion. Both are errors now.

**Tests.** `HttpServiceTest.RefusesALargeTrailerOrChunkHeader`, `HttpServiceTest.AnExceptionEndsOnlyItsRequest`, `Faults.chunked_trailer_crashes_api`.
