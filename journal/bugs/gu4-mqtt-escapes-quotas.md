# GU4: Aliases, wills, subscriptions and properties escape the quotas

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With a quota of 20 KB a second, a device stored 2 MB by a topic alias, and 450 KB by wills.

**Cause.** Only a PUBLISH's own bytes were charged, and only a PUBLISH waited.

**Fix.** An alias is charged as its topic, a will when its connection breaks, and a delivery with its properties. A SUBSCRIBE, and a CONNECT with a will, wait for the user's debt. A shared subscription's reports are charged as requests, and go only every 3 s while its user is in debt or may read none of its streams.

**Cost.** A user that is over 10 s in debt cannot connect with a will until it has paid.

**Test.** The tests of quotas in `MqttAdmissionTest`.
