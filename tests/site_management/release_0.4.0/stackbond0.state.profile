# Written by stackbond-agent.
subscriber_id = 1
name = "lte"
version = 1
text = "[[channels]]\ninterface = \"wan1\"\ncarrier = \"Telef\\u00f3nica\"\nquota_gb = 0.02\nquota_reset_day = 11\nover_quota = \"off\"\n"

[rollback]
profile_id = 9175719514529892321
error = "none of its channels worked for 60 s"
