# A consumer that stopped, silently, on one partition

**How it showed.** On the first whole version, the referee's `no-majority` failed in 2 runs of 5: after
the power cut, a live Java consumer never reached the end of its streams. A new consumer read everything.

**Wrong guesses.** That the client's rebootstrap, or the epoch 0 that a restarted node reports before it
has heard who leads, had left the client with no leader. Its log showed a right leader and a right epoch.

**The cause**, from a million lines of the client's debug log. It was the hand-back ten seconds later,
not the power cut. On a leader hint the Java client 4.4 forgets the IDs of its other topics, and goes on
in the *same* fetch session with version 12, which names topics. Keelson accepted that, and the session
then held some partitions by ID and some by name. When the client went back to IDs, it and the node no
longer agreed on which partition was which, and one was never delivered. No error was ever raised.

**The fix.** A session that changes between names and IDs gets `FETCH_SESSION_TOPIC_ID_ERROR`, and the
client starts a new one. Any hand-off could have caused this. No unit test could have found it, nor the
simulator, which has no Kafka client: it took a stock client whose output was checked to the end.
