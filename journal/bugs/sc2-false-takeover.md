# SC2: Devices were falsely told that their sessions were taken over

**Found by** a tester, a model, on 0.5.0.

**How it showed.** 10 of 4,207 devices with ids of their own got `0x8E` when a cut link came back. Common clients do not reconnect after that.

**Cause.** A renewal's reply lists the connections that hold sessions. It came through a relay, a later grant overtook it, and the node dropped every holder that the list lacked.

**Fix.** A connection that was granted after the renewal was sent is not dropped for being absent.
That alone made a true takeover of a new connection take 3 s, since the keeper gives its news once. So the reply also names the connections that must give way. A keeper of 0.5.0 does not, and such a takeover then takes those 3 s.

**A second cause.** A node that stood still for over 10 s lost its lease, and told all its devices of a takeover. If the lease may have run out, the connection is now closed with no DISCONNECT.

**A third cause,** which `bin/chaos` met twice in one restore. A CONNECT waited for `__mqtt` to exist, and its client gave it up without closing the socket. Its age counted only from the end of that wait, so it passed for as new as the client's next connection, and displaced that.
The age now counts from the CONNECT. `aConnectThatItsClientGaveUpDisplacesNoLaterOneThatWaitedWithIt` fails in three of six cases without that. Two CONNECTs within a second of each other still have no order.

**Test.** `MqttSessionTest.noDeviceIsToldOfATakeoverWhenACutLinkComesBack` and `aDeviceIsNotToldOfATakeoverWhenItsNodeHasOnlyStoodStill`. Both fail without their fixes.
