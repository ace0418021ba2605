"""Uses a cluster through confluent-kafka at its default settings. PythonClientsIT runs this."""

import sys
import time

from confluent_kafka import TIMESTAMP_LOG_APPEND_TIME, Consumer, KafkaException, Producer
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic

servers = {"bootstrap.servers": sys.argv[1]}
admin = AdminClient(servers)


def result(futures):
    return next(iter(futures.values())).result()


def publish(topic, messages):
    reports = []
    producer = Producer(servers)
    for message in messages:
        producer.produce(topic, message, on_delivery=lambda *report: reports.append(report))
    producer.flush()
    assert [error for error, _ in reports] == [None] * len(messages), reports
    return [message for _, message in reports]


def read(topic, count):
    consumer = Consumer({**servers, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    messages = consumer.consume(count)
    consumer.close()
    return messages


# A topic is created by its first message, and read in a group.
sent = [b"parcel %d" % number for number in range(100)]
publish("rd-scans", sent)
assert [message.value() for message in read("rd-scans", 100)] == sent

# The leader's time reaches both the producer and the consumer, through a change of codec.
stamped = {"message.timestamp.type": "LogAppendTime", "compression.type": "lz4"}
result(admin.create_topics([NewTopic("rd-depots", 1, replica_assignment=[[3, 1]], config=stamped)]))
[saved] = publish("rd-depots", [b"parcel"])
[message] = read("rd-depots", 1)
assert message.timestamp() == saved.timestamp() and saved.timestamp()[0] == TIMESTAMP_LOG_APPEND_TIME
assert admin.list_topics("rd-depots").topics["rd-depots"].partitions[0].replicas == [3, 1]


def alter(name, value):
    result(admin.alter_configs([ConfigResource("topic", "rd-depots", {name: value})]))


def settings():
    return result(admin.describe_configs([ConfigResource("topic", "rd-depots")]))


alter("retention.ms", "3600000")
while settings()["retention.ms"].value != "3600000":
    pass  # The node that was asked has yet to hear of the change.
assert settings()["compression.type"].is_default
try:
    alter("unclean.leader.election.enable", "true")
    sys.exit("an unclean election was allowed")
except KafkaException as refusal:
    assert "unclean.leader.election.enable" in str(refusal), refusal

try:
    Producer({**servers, "transactional.id": "orders"}).init_transactions(60)
    sys.exit("a transaction was allowed")
except KafkaException as refusal:
    assert refusal.args[0].fatal(), refusal

result(admin.create_partitions([NewPartitions("rd-depots", 2)]))

# It never retries, so its deletion must not be refused for another client's change meanwhile.
other = AdminClient(servers)
result(other.alter_configs([ConfigResource("topic", "rd-depots", {"retention.ms": "60000"})]))
time.sleep(1.5)
result(admin.delete_topics(["rd-depots"]))
print("done")
