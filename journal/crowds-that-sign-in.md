# Crowds that sign in, through faults

[The first crowd](tls-crowd.md) signed in once, to a sound cluster, by one means at a time.

## The question

When up to 30,000 clients with passwords, certificates and tokens all sign in again, over all three protocols, after a crash, a restart, an upgrade or a restore:
is a right credential ever refused, a revoked one honoured, or a message, a will or an audit record wrong? Do the nodes stay up, and do all clients get back in?

Some hundreds of clients cannot answer that, since no queue or budget then fills. It takes one machine of 32 cores.
