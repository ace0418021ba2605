"""Has librdkafka raise its epoch while a saved batch is unanswered. RenumberingIT runs this.

With "lost", the answer to a parcel is lost. With "repeated", it arrives, the connection breaks, and
the program sends an equal parcel. "unbroken" does that on the same connection. This prints the
batches that the node got, and the parcels that were acknowledged, failed and stored.
No step depends on how long another takes.
"""

import queue
import socket
import struct
import sys
import threading

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

PRODUCE, METADATA = 0, 3
PATIENCE_SECONDS = 60
# A partition's index, error and offset.
TOO_LARGE = struct.pack(">ihq", 0, KafkaError.MSG_SIZE_TOO_LARGE, -1)
server, story, millis = sys.argv[1:]
host, port = server.split(":")


def in_background(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def frames(source):
    stream = source.makefile("rb")
    while size := stream.read(4):
        yield size + stream.read(int.from_bytes(size, "big"))


def address(number):
    """As Metadata has it."""
    return host.encode() + struct.pack(">i", number)


class Proxy:
    """Passes everything on, except that it can keep the answers to Produce."""

    def __init__(self):
        self.listener = socket.create_server((host, 0))
        self.port = self.listener.getsockname()[1]
        self.keeps_answers = False
        self.kept = queue.Queue()
        self.published = []
        in_background(self.accept)

    def accept(self):
        while True:
            client, _ = self.listener.accept()
            node = socket.create_connection((host, int(port)))
            apis = queue.Queue()
            in_background(self.pass_requests, client, node, apis)
            in_background(self.pass_answers, client, node, apis)

    def pass_requests(self, client, node, apis):
        for request in frames(client):
            api = int.from_bytes(request[4:6], "big")
            apis.put(api)
            if api == PRODUCE:
                self.published.append(request)
            node.sendall(request)

    def pass_answers(self, client, node, apis):
        for answer in frames(node):
            api = apis.get()
            if api == METADATA:
                client.sendall(answer.replace(address(int(port)), address(self.port)))
            elif api == PRODUCE and self.keeps_answers:
                self.kept.put((client, answer))
            else:
                client.sendall(answer)


def describe(request):
    """The epoch and sequence number of a parcel's batch, its two timestamps, and its record."""
    batch = request[request.index(b"parcel") - 67 :]
    first, last, _, epoch, sequence = struct.unpack(">qqqhi", batch[27:57])
    return f"{epoch}/{sequence} {first} {last} {batch[61:74].hex()}"


def send(topic, value):
    producer.produce(
        topic, value, partition=0, timestamp=int(millis), on_delivery=lambda error, _: errors.append(error)
    )


def await_reports(count):
    while len(errors) < count:
        producer.poll(1)


admin = AdminClient({"bootstrap.servers": server})
scans, small = f"{story}-scans", f"{story}-small"
topics = [NewTopic(scans, 1, 1), NewTopic(small, 1, 1, config={"max.message.bytes": "1000"})]
for created in admin.create_topics(topics).values():
    created.result()

proxy = Proxy()
producer = Producer({"bootstrap.servers": f"{host}:{proxy.port}", "enable.idempotence": True})
errors = []
send(scans, b"first")
send(small, b"first")
await_reports(2)

proxy.keeps_answers = True
send(small, b"x" * 5000)
client, refusal = proxy.kept.get(timeout=PATIENCE_SECONDS)
while TOO_LARGE not in refusal:  # A node that has just stood still first says to try again.
    client.sendall(refusal)
    client, refusal = proxy.kept.get(timeout=PATIENCE_SECONDS)
send(scans, b"parcel")
_, acknowledgment = proxy.kept.get(timeout=PATIENCE_SECONDS)
proxy.keeps_answers = False

client.sendall(refusal)
await_reports(3)
assert errors[2].code() == KafkaError.MSG_SIZE_TOO_LARGE, errors
if story != "lost":
    client.sendall(acknowledgment)
    await_reports(4)
if story != "unbroken":
    client.shutdown(socket.SHUT_RDWR)
if story != "lost":
    send(scans, b"parcel")
assert producer.flush(PATIENCE_SECONDS) == 0
failures = [error.code() for error in errors[3:] if error]
assert set(failures) <= {KafkaError.UNKNOWN}, errors
acknowledged = len(errors[3:]) - len(failures)
send(scans, b"next")
assert producer.flush(PATIENCE_SECONDS) == 0 and not errors[-1], errors

consumer = Consumer({"bootstrap.servers": server, "group.id": story, "enable.auto.commit": False})
_, end = consumer.get_watermark_offsets(TopicPartition(scans, 0), PATIENCE_SECONDS)
consumer.assign([TopicPartition(scans, 0, 0)])
stored = [message.value() for message in consumer.consume(end, PATIENCE_SECONDS)]
for request in proxy.published:
    if b"parcel" in request:
        print("batch", describe(request))
print("acknowledged", acknowledged, "failed", len(failures), "stored", stored.count(b"parcel"))
