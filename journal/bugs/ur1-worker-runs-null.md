# UR1: The guide's worker accepted jobs that it never ran

A model found it, testing 0.6.0 on real processes.

**Seen.** For a PDF, the worker in `docs/queues.md` passed the text `null` to its program, and accepted the job.

**Cause.** Bytes that are not UTF-8 come as `valueBase64`, and `jq -r` prints a missing `value` as `null`. It also added a newline to every job.

**Fix.** The worker takes either field as Base64, and decodes that. So NULs and final newlines survive the shell. It decodes from a variable, since a failure early in a pipe would go unnoticed.

**Test.** `QueueGuideIT` runs the guide's own lines with binary, empty and multi-line jobs, and the text `null`. **Cost:** one more process for each job.
