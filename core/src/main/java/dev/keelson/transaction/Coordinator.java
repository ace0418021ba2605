package dev.keelson.transaction;

import java.util.function.Consumer;

/** A way to the coordinator that a request concerns, such as {@link Transactions#ask}. */
public interface Coordinator {
  void ask(TransactionRequest request, Consumer<TransactionReply> done);
}
