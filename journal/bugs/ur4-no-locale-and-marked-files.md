# UR4, UR5: A key changed with the locale, or with how its file was saved

**Found by** a model that used 0.6.0 as a new operator would.

**How it showed.** With `LC_ALL=C`, `keelson get` missed the key `Göteborg-7`, and `user grant` stored a rule for another key (UR4).
`publish --key-separator` made a spreadsheet's byte order mark part of the first key, and left a carriage return on each value (UR5).

**Cause.** With no locale the JVM puts U+FFFD in place of each byte beyond ASCII, and only `publish` looked for that. It cut its input at line feeds alone.

**Fix.** `bin/keelson` uses `C.UTF-8` if the locale knows only ASCII. Every command refuses an argument that still could not be decoded. `publish` drops a leading mark, and a carriage return at a line's end.

**Tests.** `OperatorIT.keysAreTheSameFromASpreadsheetsFileAndWithNoLocale` and `DeletingCommandsTest.anArgumentThatTheLocaleCouldNotDecodeIsRefused`.

**Cost.** A message that must end in a carriage return needs `--from-json`, or an argument.
