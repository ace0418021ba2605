# UR7, UR8: A retention that was given did not count

**Found by** a model that used 0.6.0 as a new operator would.

**How it showed.** A node started with `retention=90d` in its file, and new streams kept 7 days (UR7). `stream create --retention 90d` kept an hour if the file or another flag had `retention.ms` too (UR8).

**Cause.** One file could serve every command, so a node passed the names of all commands. And the later of two values won: among options, in `--set`, and in a JSON body.

**Fix.** A node refuses any name that is not its own, so its list of the other commands' names has gone. It still starts from a shell whose `KEELSON_CONFIG` names a file with nothing but the settings for signing in.
Of two options for one setting, a flag beats a variable, which beats the file. Two of one kind are refused. So is a name that comes twice in any option's map, JSON body or Kafka request.

**Tests.** `SettingSourcesTest.aNodeRefusesANameThatItWouldIgnore`, `DeletingCommandsTest.aFlagBeatsTheFileThoughItsOptionIsAnother`, and `aSettingThatIsGivenTwiceIsRefused` there and in `DefaultsRoutesTest`.

**Cost.** A file that served both a node and the commands must be split.
