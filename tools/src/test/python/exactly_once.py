"""Copies `lines` to `copies` in transactions, and aborts every third. ExactlyOnceIT runs this."""

import itertools
import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

servers = {"bootstrap.servers": sys.argv[1]}
consumer = Consumer({**servers, "group.id": "copier", "enable.auto.commit": False, "auto.offset.reset": "earliest"})
producer = Producer({**servers, "transactional.id": "copier"})


def insist(call, *arguments):
    """Returns False if the transaction must be aborted."""
    while True:
        try:
            call(*arguments)
            return True
        except KafkaException as failure:
            if failure.args[0].txn_requires_abort():
                return False
            if not failure.args[0].retriable():
                raise


def commit(copied):
    ends = {each.partition(): each.offset() + 1 for each in copied}
    positions = [TopicPartition("lines", *end) for end in ends.items()]
    return insist(producer.send_offsets_to_transaction, positions, consumer.consumer_group_metadata()) and insist(
        producer.commit_transaction
    )


insist(producer.init_transactions)
consumer.subscribe(["lines"])
for number in itertools.count():
    messages = []
    while not messages:
        messages = [each for each in consumer.consume(1000, 0.05) if not each.error()]
    producer.begin_transaction()
    for message in messages:
        producer.produce("copies", message.value(), message.value())
    producer.flush()
    if number % 3 == 0 or not commit(messages):
        insist(producer.abort_transaction)
        firsts = {each.partition(): each.offset() for each in reversed(messages)}
        for partition, offset in firsts.items():
            consumer.seek(TopicPartition("lines", partition, offset))
