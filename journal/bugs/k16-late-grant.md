# K16: A late grant brought back a right that had been removed

**Found by** a model that tested late requests. It was a known issue of 0.6.0.

**How it showed.** A proxy held a `PATCH /v1/rules` that added a rule, and delivered it after that rule had been removed.

**Cause.** Only removals needed `If-Match`.

**Fix.** Every change of rules or revocations needs it, unless it only forbids something. `keelson fleet add` and the console send it. The console's "Add a rule" was at first thought to do so already, and `ConsoleAccessIT` showed that it did not.

**Test.** `DeviceRulesTest.accountIsReplacedWidenedOrRemovedOnlyWithATagFromAfterItsLastChange`.

**Cost.** A program that grants over HTTP gets 428 until it gives a tag, or `*`.

## Other changes ignored the header

Quotas, faults, restores and some twenty more routes took an `If-Match` and carried on, so a late change went through though its sender had guarded it. Each route had to opt in.
Now a route declares that it judges tags, and the router answers 412 to a tag on any other change. `OpenApiTest.everyChangeJudgesItsTagAsDescribedOrRefusesIt` holds the table of routes to the API's description, and tries each of the others.

**Cost.** A program that sends one tag with every request must leave it out there.
