# No request gets the settings of an account at its session limit

This concerns `tests/faults/radius/session_limit_hides_periodic_answer.py` and `tests/faults/radius/authorization_outage_hides_answer.py`.
Models that wrote none of the code found both. They are still expected to fail.

**Attempt.** With the site's session in `radacct` and `Simultaneous-Use := 1`, the guide's FreeRADIUS got Access-Requests with each of:

- `Service-Type` Authorize-Only, Authenticate-Only and Call-Check
- the session's `Acct-Session-Id`, and its `Framed-IP-Address`
- `Port-Limit = 2`, and `NAS-Port = 0`
- Authorize-Only together with the last four

Each got "already logged in" without settings. Before the session, a plain request got the rate plan.

**Why no client can fix it.** The server gives the settings only while it counts no session. Once it has the Start, only a Stop or an
Accounting-On changes that. Either ends a session that continues, which the guide rules out, and lets another access server take
the account's only session.

In an outage of authorization alone, the client could withhold the Start until the answer. It cannot know whether that outage will
end, so billing would stop for as long, although accounting works. The script requires the Start before the outage ends, and
thus fails for that client too. `Class` cannot change after the Start, because a server may derive the session's identity from it.

**Remedy.** The server can leave the check out for this NAS, with the policy in the guide.
