# KC4: A kafkajs send of over 16 MiB always fails

**Found by** a model, testing 0.6.0.

**How it showed.** A send of 20 MB to 30 partitions had its connection closed at each attempt. In 0.5.0 each of three leaders got a third.

**Cause.** A gateway gets the whole send as one request.

**Fix.** Such a publish may be larger by a quarter of the budget for requests, up to Kafka's 100 MiB. That is 28 MiB at `--memory 1g`. Beyond that the log gives the true reason.
I first allowed the whole budget, and then half. With either, a flood of requests could pass the launcher's limit on direct memory at 2g (`MemorySharesTest`).

**Cost.** Clients' budgets can borrow up to 16 MiB less direct memory.

**What is left.** Three nodes of 0.5.0 took 48 MiB, and three times as many topics. To take any size, a node would have to publish a request's parts as they arrive.

**Test.** `ProduceTest.aSendThroughAGatewayMayBeLargerThanOtherRequests`. The one after it is expected to fail.
