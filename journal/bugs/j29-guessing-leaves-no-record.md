# J29: The guessing of passwords leaves no record

**Found by** a model, by reading.

**How it showed.** Thirty wrong passwords for one user left nothing in the audit log.

**Cause.** Only requests of users who had signed in were recorded.

**Fix.** `WrongPasswords` counts them over every protocol, by user and with one address. A node records that once a minute, for the 20 most tried users and the rest together. A name that is no user's is not recorded.

**Cost.** At most one commit of the controller a minute for each node. A right password costs nothing more. A node that dies loses its last minute's count.

**Not built: slowing the guesses.** To delay a wrong password's answer slows nobody, since a guesser need only notice that the answer is late. So the right password would have to wait too.
By user, that lets any stranger lock the administrator out. By address, one client with an old password would lock out all others behind its proxy or gateway. Either is a policy that an operator must choose, and so a feature.
The passwords that Keelson makes up are beyond guessing at any pace.

**Test.** `ShieldingTest.aRunOfWrongPasswordsIsAudited`. `aRunOfWrongPasswordsIsSlowed` is expected to fail.

## Slowed at public addresses

`GuessPace` judges 20 wrong passwords for one user from one address at once, and then one attempt a second, right or wrong, over every protocol. Any other attempt is told to try again. An IPv6 network of 64 bits is one address, and each node counts by itself.

A stranger who shares the user's address sends just what the user sends, but for the password. So there, whatever slows the one can shut the other out. Nothing is therefore slowed at a loopback or private address, where a proxy is, nor where that user has signed in since the node started.

**Cost.** A stranger who shares a public address with a user, as behind a carrier's NAT or a proxy on the internet, can keep that user from a first sign-in there. Each sign-in by password parses its address. The two tables hold 4,096 entries each; beyond that a new source is not slowed, or not exempt.

**What is left.** Guessing from a private network, or from very many addresses. `aRunOfWrongPasswordsIsSlowed` is still expected to fail.

**Tests.** `GuessPaceTest` and `SaslExchangeTest`.
