# N68: An HTTP reader skips messages of a stream that was made again

**Found by** one tester by reading, and shown by another on real processes.

**How it showed.** A reader had read 100 messages. The stream was deleted and made again, and got 150. Both `from=100` and `Last-Event-ID: 99` then gave the last 50, with no error.

**Cause.** A position is a bare offset, and a new stream begins at 0.

**No fix within the present API.** A reader who has had 100 messages of the new stream sends the very same request, and for that reader the answer is right.
Either a position must name its stream, which changes the documented `id` of events and needs readers of pages to send one more field, or a new stream must not begin at 0. Neither was tried.

**Closed** by [positions](reader-positions.md), which name their stream. For a bare offset it stays open: `PositionTest.bareOffsetFromADeletedStreamSkipsNothingInItsNamesake`.
