# CS3, CS4, CS5: A credential that lapses is taken for a missing right

**Found by** a model that tested 0.6.0 with crowds that sign in.

**How it showed.** As a token expired, a list of topics came back empty (CS3), and HTTP said 403 "No access rule" (CS4). When a fleet's old key was dropped, Java's consumers threw `TopicAuthorizationException` though they held new tokens (CS5).

**Cause.** An identity that is no longer current has no right at all. Some refusals asked whether it had expired, none whether it had been revoked, and a filtered list asked neither.

**Fix.** `Rights.hasLapsed` covers both. Whatever it denies or leaves out closes a Kafka connection, and gets 401 over HTTP.

That first had a revoked device's will tried for ever, since a will cannot sign in again. `MqttRightsTest` showed it, and such a will is now dropped before it is tried.

**Test.** `MissedGrantTest.connectionWhoseCredentialIsGoneGetsNeitherARefusalNorAShortList`, `TokenSignInTest.tokenThatExpiresJustAfterItsCheckGets401`.

**Cost.** A waiting HTTP call whose user is deleted ends with 401, where it got 403.
