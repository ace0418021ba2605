# A start hung while two threads initialized classes

**Found by** a model, in one of 18 restarts on full cores. No thread dump was taken, so that this was its cause is inferred.

**How it showed.** A node logged that it had rebooted, and then nothing. It never listened, and used no CPU.

**Cause.** The preloading thread initializes all of Keelson's classes, in no order, while the main thread builds the node. `Graces`, `KafkaAuthorizer` and `Bodies` each have a constant of an anonymous subclass.
If one thread begins with the subclass and the other with the outer class, each waits for the other. Two threads that were released together on the first two hung in 1 try of 15 each.

**Fix.** The preloading thread takes an outer class before those nested in it. A search of the initializers' code found no other cycle among Keelson's classes. It did not follow virtual calls.

**Test.** `InMemoryClassPathTest` holds the order. No test starts the two threads.
