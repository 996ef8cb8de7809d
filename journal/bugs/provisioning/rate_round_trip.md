# Rates did not survive an export or a listing

Found by a model that wrote none of the code.

**Symptom.** `import` rejected an exported 2.048, `list` printed 0.25 as 0.2, and `--down-mbps ""` removed the rate plan.

**Cause.** Three decimals are refused on purpose, because 1.000 is a thousand in some locales. The table rounded every number. The option
shared its parser with the CSV cell, which may be empty.

**Fix.** Such a rate is exported as `2048k`, which a spreadsheet leaves alone. The table prints the exact value. An empty option is an error.

**Tests.** `AuthorizationTest.TheEndOfACoaRestoresOnlyWhatItHasReplacedWithoutAnAnswer`, `tests/faults/provisioning/export_with_radius_rate_fails_import.py`.
