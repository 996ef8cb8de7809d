# RADIUS and the operator undid each other's blocks

Found by a model that wrote none of the code, with FreeRADIUS, a scripted server and the API.

| Symptom | Cause | Fix |
|---|---|---|
| The first answer resumed a subscriber that a `PUT` had added as suspended. | It had the stamps of an import, whose suspension waits for that answer. | Such a suspension gets a later stamp than the name. |
| An Access-Accept ended a block that an operator had set too. | One flag stood for both authors. | `SubscriberState` records the operator's block beside that of RADIUS. A `PUT` or an import that only repeats the flag is no author. |
| A `PUT` without `suspended` or `restricted` ended RADIUS's block. | A default looked like a value. | The change says which of the two are defaults. |
| A `PUT` of a `GET`'s result made a CoA's rate permanent. | Each field that was present ended its override. | A request's value that equals the CoA's is omitted. A command still makes it permanent. |
| An answer that took 1.5 s ended the restriction of a CoA that had overtaken it. | Only rates and routes outlasted an older answer. | Such an answer ends no block. |
| A restricted customer who had paid waited for an hour. | Only a suspension shortened the interval. | A restriction does too. |
| A rate beside a restriction was acknowledged and dropped (another such model). | The block returned first. | A lower rate applies until the next answer. A higher one and routes are still ignored. |

**Cost.** One Access-Request a minute for each restricted subscriber. With a session limit, each of those starts a new accounting session. A leader of release 0.4.0 ignores the two new fields.

**Tests.** Six cases of `AuthorizationTest`, from `AnAnswerEndsNoBlockThatAnOperatorHasSetBeforeOrDuringItsOwn` on, and `LeaderTest.AsksEveryMinuteAboutARestrictedSubscriber`.
`Faults.first_answer_lifts_operator_suspension`, `delayed_answer_lifts_coa_restriction`, `put_of_get_result_makes_coa_permanent` and `restricting_coa_drops_its_rate` are the original scripts.
