# US2: A read with `?key=` gets another key's message

**Found by** a model that tried 0.5.0 as a user.

**Cause.** A route looked up the parameters that it knew, and nothing looked at the rest.

**Fix.** Each route lists its parameters, and the router refuses any other. Flags took any word but `true` for false, and server-sent events ignored `limit` and `wait`: those are refused too.
`Last-Event-ID` still overrules `from`, since a browser that reconnects sends both.

**Test.** `ParametersTest`. `OpenApiTest` holds the lists equal to `openapi.yaml`.
