# F22: Group requests do not go round a cut link

**How it showed.** With only the link between a consumer's node and its coordinator's cut, a publish through that node took 0.3 s, and a commit got NOT_COORDINATOR after 7 s. A stock consumer is sent straight to the coordinator, and does not notice.

**Cause.** `Relays` does not carry the groups' service.

**Fix.** Open. To relay it is one line, but a commit that is late on one path could then be carried out after a later one that took another. The coordinator must first be able to tell the paths apart.

**Test.** `CutLinkTest`, which is marked as a known bug.

**Cost.** None.
