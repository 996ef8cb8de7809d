# The first Access-Accept ended an operator's suspension

Turning on `authorization_servers` resumed every suspended subscriber. The manual promises that a subscriber which is imported as suspended waits for its first
answer, and the code took every suspension without an earlier answer for that case.

The stamps already record the difference: such a suspension has the stamp of the name. A record of release 0.3.0 has no stamps, and counts as waiting unless it has a session.
`AuthorizationTest.TheFirstAnswerKeepsAnOperatorsSuspension` covers it.
