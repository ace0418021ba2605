# GW2: Sessions that have left keep others from subscribing

**Found by** a tester, a model, on 0.6.0.

**How it showed.** With a stream of 250 partitions at `--memory 256m`, a SUBSCRIBE got `0x97` while two clients were connected. 300 had just left.

**Cause.** A large session's last save was charged for as long as a save can take, however soon it ended.

**Fix.** The charge ends with the save.

**Cost.** None.

**Test.** `MqttSubscriberMemoryTest.aLargeSessionGivesItsMemoryBackAsSoonAsItIsSaved`.
