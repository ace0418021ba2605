"""Uses a cluster through confluent-kafka at its default settings. PythonClientsIT runs this."""

import sys
import time

from confluent_kafka import TIMESTAMP_LOG_APPEND_TIME, Consumer, KafkaError, KafkaException, Producer
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic

servers = {"bootstrap.servers": sys.argv[1]}
admin = AdminClient(servers)


def ask(call, item, if_done=None):
    """This admin client leaves retries to its program. A repeat may get the error `if_done`."""
    transient = (KafkaError._TRANSPORT, KafkaError.NOT_CONTROLLER, KafkaError.REQUEST_TIMED_OUT)
    accepted = None
    while True:
        try:
            return next(iter(call([item]).values())).result()
        except KafkaException as error:
            if error.args[0].code() == accepted:
                return None
            if error.args[0].code() not in transient:
                raise
            print("asking again after", error)
            accepted = if_done
            time.sleep(0.1)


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
depots = NewTopic("rd-depots", 1, replica_assignment=[[3, 1]], config=stamped)
ask(admin.create_topics, depots, KafkaError.TOPIC_ALREADY_EXISTS)
[saved] = publish("rd-depots", [b"parcel"])
[message] = read("rd-depots", 1)
assert message.timestamp() == saved.timestamp() and saved.timestamp()[0] == TIMESTAMP_LOG_APPEND_TIME
assert admin.list_topics("rd-depots").topics["rd-depots"].partitions[0].replicas == [3, 1]


def alter(name, value):
    ask(admin.alter_configs, ConfigResource("topic", "rd-depots", {name: value}))


def settings():
    return ask(admin.describe_configs, ConfigResource("topic", "rd-depots"))


alter("retention.ms", "3600000")
while settings()["retention.ms"].value != "3600000":
    pass  # The node that was asked has yet to hear of the change.
assert settings()["compression.type"].is_default
try:
    alter("unclean.leader.election.enable", "true")
    sys.exit("an unclean election was allowed")
except KafkaException as refusal:
    assert "unclean.leader.election.enable" in str(refusal), refusal

ask(admin.create_partitions, NewPartitions("rd-depots", 2), KafkaError.INVALID_PARTITIONS)

# It never retries, so its deletion must not be refused for another client's change meanwhile.
other = AdminClient(servers)
[lowered] = other.alter_configs([ConfigResource("topic", "rd-depots", {"retention.ms": "60000"})]).values()
lowered.result()
time.sleep(1.5)
admin.delete_topics(["rd-depots"])["rd-depots"].result()
print("done")
