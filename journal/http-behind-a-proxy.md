# HTTP behind a proxy, and by its RFCs (G10)

**How it showed.** Through nginx with its defaults, a reader had 0 of 10 events after 15 s. Answers had no `Date`, and an absolute address got 404.

| also wrong | now |
|---|---|
| The console named its files and calls from `/` | They are relative to the page. `--server` keeps its path too. |
| A change needed `Origin` to equal `Host`, which proxies replace | `Sec-Fetch-Site` decides. Browsers send that only to HTTPS and loopback, so the console also sends a header that another site's page could not. |
| nginx sends an upstream's one-word name as `Host`, with the browser's headers, which looked like [DNS rebinding](bugs/x5-any-host.md) | HTTP/1.0 or `Via` shows a proxy. No page can send either. |
| No `Host`, or two, were accepted; `Allow` lacked HEAD; there was no OPTIONS; `Accept` was searched as text | `HeadRules` and `Router` keep to the RFCs, with 414, 417, 431, 501 and 505. |

A proxy that replaces `Host` hides a rebound name, and before this only the comparison with `Origin` stopped such a page's changes. So a node on loopback now also wants a change's `Origin` to be one of its names.
It cannot protect reads there: the proxy must answer only to its own name.

**Kept as it was.** Events end with their connection and have no chunks, which RFC 9112 allows, because small clients read them as lines. A client that closes its sending half still counts as gone,
since that is all that a node sees of [one that has given up](bugs/l16-late-commands.md).

**Tests.** `SemanticsTest`, `RebindingTest`, and `ProxyIT` with a real nginx and Chromium.

## Which names a node on loopback answers to

A node that is guarded only by loopback answers HTTP only to an address, to `localhost`, and to the names in `--http-listen` and `--advertise-http`, so that
no web page can reach it under a name of its own. A client that is no browser may also send a `Host` of one word, and so may a proxy that uses HTTP/1.0 or `Via`. Give a proxy's name with `--advertise-http`.
