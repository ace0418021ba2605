# The bad seconds of a rolling restart

**The problem.** Restarting six nodes in turn under load gave a p99 of 12.8 ms, but eight seconds of 45 were over 20,
the worst 172. Runs are on an idle 32-core machine, with every cycle of the loop over 3 ms logged.

    bin/keelson bench --local 6 --under /dev/shm --streams 300 --producers 1500 --rate 17500 \
        --seconds 45 --faults '1 roll 3'

| with | p99 | seconds over 20 ms | worst second | longest wait |
|---|---|---|---|---|
| nothing | 12.8 | 8 | 172 | 197 |
| [no discarded code, a gentle hand-off](node-first-hand-off.md), and 1 below | 13.1; 9.7 | 4; 3 | 48; 40 | 124; 73 |
| and 2 | 9.7; 9.3 | 0; 0 | 18.9; 14.3 | 127; 266 |
| and 3, for 48 s | 9.5 | 0 | 15.2 | 33 |

The second run of the middle row also gave the load generator the nodes' compiler settings. That was not kept.

1. **A cold node was given all its streams in a quarter of a second.** It had only followed since it started, so its
   first tenure, fetch and forwarded publish cost it some 60 ms of loading and linking (rough). A slow follower does
   not show, and a slow leader shows only in what it leads. So each peer now hands back its quietest stream first, and
   waits 500 ms, then a quarter less each time (0368e7b). This was not measured apart.
2. **Accepting a client could take 30 to 50 ms.** Such cycles came just as a leaving node sent its clients elsewhere.
   I took them for cold code, but they hit warm nodes too, and were gone when cycles were timed by CPU instead of the
   clock. Linux doubles a process's table of open files when it fills, and in a process with threads it then waits for a
   grace period. Ten lines of C that call `dup` showed 20 to 36 ms at the 256th file, the 512th, and each doubling after.
   `node.FileTable` now grows the table at start (dd3ee66). Any burst of new clients would have met this.
3. **The last few clients were cut off.** A client hears of the new leader when it next publishes, and a node left
   after 250 ms of quiet. About a dozen producers a run had not published by then, and backed off for 100 ms or more.
   It now waits a second (535f9f1). Clients that publish more seldom than that still find the node gone.

**Left.** A new controller makes its first plan 3 s after taking over, in one cycle of 12 to 22 ms.
