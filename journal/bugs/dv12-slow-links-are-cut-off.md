# DV12: Devices on slow links are cut off

**Found by** a model, testing 0.6.0.

**How it showed.** Of 800 devices that read 16 KB a second, 300 to 367 were closed, and their wills were published.

**Cause.** Each connection could queue 32 KB of small messages. Those were charged to the budget that closes its largest holders.

**Fix.** Once such bytes come to a quarter of that budget, a connection gets a message only when its socket has taken the last, and reserves room for it in `mqtt_deliveries`, where clients wait.

**Cost.** While slow links fill that quarter, each connection gets one message for each write.

**What failed.** The first fix left QoS 2 as it was. Those messages wait for a save, and so all passed the check before any socket was full. They now count from then on.

**What is left.** TG1, TG6 and TM7 have other causes, and stay open.

**Test.** `MqttSlowClientsTest.aCrowdOnSlowLinksDoesNotFillTheBudgetThatClosesConnections`.
