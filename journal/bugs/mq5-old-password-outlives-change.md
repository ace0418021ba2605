# MQ5: An old password outlives a change for one mechanism

**Found by** a developer, a model, by reading after 0.4.0.

**How it showed.** A user had both SCRAM mechanisms, and Kafka's call changed the password for SHA-512. The old one went on working over HTTP, MQTT and PLAIN, and the new one did not.

**Cause.** Each mechanism has its own credential, as in Kafka, and a whole password was checked only against the first.

**Fix.** Replacing one credential deletes the other, unless the request sets both. A whole password is checked against each.

**Cost.** A wrong password costs two hashes for such a user. A node gets only salted hashes, so it cannot tell whether an added mechanism has a new password, and keeps both.

**Test.** `PasswordChangeTest`.
