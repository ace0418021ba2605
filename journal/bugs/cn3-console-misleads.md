# CN3, CN4, CN6, CN9 and CN10: The console misled in five small ways

**Found by** a model that did an operator's jobs in the console of 0.6.0.

| how it showed | cause | fix |
|---|---|---|
| CN3: a publish from a tab with Live ended Live, and the page said "There are no more". | The dialog always went to its message. | It stays on a page that is live. |
| CN4: a key's old messages stood under a stream that had been made again. | Only the list of messages watched the stream's id. | The search by key begins again too, and says why. |
| CN6: the overview's lags were up to 30 s old, or older with nodes away, under "a second". | Their age was not shown. | Their heading has the time of the last good reading. |
| CN9: a queue whose stream was deleted said that no worker had asked for a job. | The page took no partitions to mean that. | It names both reasons, since the API does not say which holds. |
| CN10: to disconnect a client that had reconnected gave "No client is connected as". | The answer ignored the address that was asked for. | It says that this address has no such connection. |

**Tests.** In `ConsoleAnswersIT`, `liveGoesOnAfterAPublishFromItsOwnTab`, `theOverviewSaysWhenItsLagsWereRead` and `aQueueWhoseStreamIsDeletedIsNotSaidToBeUnused`.
`ConsoleKeysIT.aKeysMessagesGoWhenItsStreamIsMadeAgain`, and `ActivityRoutesTest.aClientThatHasAnotherAddressByNowIsNotSaidToBeAbsent`.

**Cost.** None.
