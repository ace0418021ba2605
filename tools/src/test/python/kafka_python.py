"""Uses a cluster through kafka-python at its default settings. PythonClientsIT runs this."""

import sys
import time

from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer, TopicPartition, errors
from kafka.admin import ConfigResource, ConfigResourceType, NewPartitions, NewTopic

servers = sys.argv[1].split(",")


def ask(call, argument, if_done=()):
    """This admin client leaves retries to its program. A repeat may raise `if_done`."""
    accepted = ()
    while True:
        try:
            return call(argument)
        except accepted:
            return None
        except (
            errors.KafkaConnectionError,
            errors.NotControllerError,
            errors.RequestTimedOutError,
        ) as error:
            print("asking again after", repr(error))
            accepted = if_done
            time.sleep(0.1)


def alter(resource):
    code, message = admin.alter_configs([resource]).resources[0][:2]
    if code != 0:
        raise errors.for_code(code)(message)


admin = ask(lambda known: KafkaAdminClient(bootstrap_servers=known), servers)

# A topic is created by its first message, and read in a group.
producer = KafkaProducer(bootstrap_servers=servers)
sent = [b"parcel %d" % number for number in range(100)]
for acknowledgment in [producer.send("py-scans", message) for message in sent]:
    acknowledgment.get()
consumer = KafkaConsumer(
    "py-scans", bootstrap_servers=servers, group_id="py", auto_offset_reset="earliest"
)
assert [next(consumer).value for _ in sent] == sent
consumer.commit()
consumer.close()
assert ask(admin.list_consumer_group_offsets, "py")[TopicPartition("py-scans", 0)].offset == 100

# AlterConfigs replaces all of a topic's settings.
depots = NewTopic("py-depots", 1, 3, topic_configs={"retention.bytes": "1000000"})
ask(admin.create_topics, [depots], errors.TopicAlreadyExistsError)
wanted = ConfigResource(ConfigResourceType.TOPIC, "py-depots", {"retention.ms": "3600000"})
ask(alter, wanted)


def settings():
    asked = ConfigResource(ConfigResourceType.TOPIC, "py-depots")
    entries = ask(admin.describe_configs, [asked])[0].resources[0][4]
    return {entry[0]: entry[1] for entry in entries}


while settings()["retention.ms"] != "3600000":
    pass  # The node that was asked has yet to hear of the change.
assert settings()["retention.bytes"] == "-1"

# It picks a node at random for each call, and neither retries a refusal nor raises it.
for millis in range(60_008, 60_000, -1):
    lower = ConfigResource(ConfigResourceType.TOPIC, "py-depots", {"retention.ms": str(millis)})
    assert admin.alter_configs([lower]).resources[0][0] == 0
    time.sleep(1.2)

ask(admin.create_partitions, {"py-depots": NewPartitions(2)}, errors.InvalidPartitionsError)
ask(admin.delete_topics, ["py-depots"], errors.UnknownTopicOrPartitionError)
print("done")
