# Reloading certificates

**The problem.** A renewal needed a rolling restart, and replacing the authority needed three. Issuers such as cert-manager renew every few
weeks and restart nothing, so such a node would have gone on with the old certificate until it expired.

| how to notice new files | for | against |
|---|---|---|
| a signal or an HTTP call | says when the files are complete | someone must send it, and Kubernetes does not |
| inotify | no polling | misses a link that is swapped above the file, and network file systems; fires in the middle of a write |
| modification times | cheap | `cp -p` and image layers keep old times |
| **compare the text each second** | works however the files are replaced | three reads of about 1 KB a second |

The text that is compared is also the text that is checked and used, so no file can change in between. Three files cannot be replaced at once, so
new text counts only after two polls have agreed. A slower copy is refused with a warning, and taken when it is complete.

**New contexts, not a key manager that changes.** A resumed TLS session skips the check of certificates. With one long-lived context, a peer under a
removed authority could have resumed its way back in. A new context has no sessions.

**Open links.** Reloading alone would leave the holder of a stolen key linked for ever, which a restart did not. So taking an authority out closes
every link. Closing only those whose chain is no longer trusted would spare none in practice: links outlive renewals, so all of them were made under the old authority.

**What cannot be told.** A `ca.pem` that ends exactly between two certificates is a valid file. The tests cut each file at every other length.

Without `--security` the expiry metric is infinite rather than absent, so one test can hold every alert to a metric that exists.
