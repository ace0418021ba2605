# US5: A denial of a name with a space at its end denies nothing

**Found by** a model that tried 0.5.0 as a user.

**Cause.** Only the length of a rule's name was checked.

**Fix.** `StoredAccounts.fault`, which every interface asks, refuses a name that no stream can have. A group may have any name, so there it refuses only those that pass for another:
with a space at either end, a character that cannot be seen, or a literal star at the end, which every list shows like a prefix. It also refuses `{device}` in a rule that is for no fleet.

Stored rules stay as they are. To trim them would turn a harmless grant into a working one, and to delete them would hide that someone meant to deny. The lists mark them, and the status names their users.

**Test.** `RulesTest`, `DeviceRulesTest`, `ConsoleAccessIT`.
