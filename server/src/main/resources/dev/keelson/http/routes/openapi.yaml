openapi: 3.1.0
info:
  title: Keelson
  version: 0.6.0
  description: |
    Served by every node, for every stream. What is published here can be read with a Kafka client,
    in the same order, and the other way round. `x-needs` is the access rule that a call needs.
    A query parameter that is not listed for a call gets 400, and so does one that is repeated, unless it is an array.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: /
security:
  - {}
  - basic: []
  - token: []
  - certificate: []

paths:
  /v1/streams/{name}/messages:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/partition"
    post:
      operationId: publish
      summary: Save the body as one message
      x-needs: WRITE on the stream
      parameters:
        - $ref: "#/components/parameters/producerId"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/sameStream"
        - {name: key, in: query, description: "The message's key, which may be any bytes. A + stands for a space.", schema: {type: string}}
        - {name: timestamp, in: query, description: "The event's time, in milliseconds since 1970 or as `2027-01-05T09:30:00Z`.", schema: {type: string}}
        - {name: header, in: query, description: "A header of the message, as `NAME:VALUE`.", schema: {type: array, items: {type: string}}}
      requestBody:
        description: "It may have `Content-Encoding: gzip`."
        content:
          "*/*": {}
      responses:
        "200":
          description: The message is fsynced on a majority, by this request or an earlier one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        "409": {$ref: "#/components/responses/Gap"}
        "503": {$ref: "#/components/responses/NotDone"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: read
      summary: Read saved messages, by long poll or as server-sent events
      description: |
        With `Accept: text/event-stream` the answer has no end. Each event's `id` is a position and its
        `data` a Message. An event named `recovered` holds a Recovered; one named `mayBeOtherStream` says what a page's field does; one named `problem` ends the stream and holds a Problem.
      x-needs: READ on the stream
      parameters:
        - name: from
          in: query
          description: |
            A page's `position`, an offset, `start`, `end`, `-N` for N offsets before the end, or a time such as
            `2027-01-05T09:30:00Z` for the first message with that timestamp or a later one.
          schema: {type: string, default: start}
        - name: wait
          in: query
          description: Seconds to wait if there is no message yet. Not for events.
          schema: {type: integer, minimum: 0, maximum: 60, default: 20}
        - name: limit
          in: query
          description: The most messages on a page. A page also ends at about a mebibyte. Not for events.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}
        - name: Last-Event-ID
          in: header
          description: Events resume after this id or offset, whatever `from` says.
          schema: {type: string}
      responses:
        "200":
          description: Consecutive messages, but for those that compaction has removed; none if the wait ran out.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Page"}
            text/event-stream:
              schema: {type: string}
        "416":
          description: The offset has expired or lies ahead. `startOffset` and `endOffset` say what there is.
          content: &problem
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "410":
          description: The position is of another partition, or of an earlier stream with this name.
          content: *problem
        "422":
          description: "A stored message unpacks to more than 8 MiB, has more than 10,000 headers, or is malformed. `next` follows its batch."
          content: *problem
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/latest:
    get:
      operationId: latest
      summary: Find the latest message of a key
      x-needs: READ on the stream or the key
      parameters:
        - $ref: "#/components/parameters/name"
        - &searchedKey {name: key, in: query, required: true, description: Matched byte for byte., schema: {type: string}}
        - &searchedPartition
          name: partition
          in: query
          description: Search only this one, or with `home` those that Keelson has ever chosen for the key. By default all, if there are at most 256.
          schema: {type: string}
        - &cursor {name: cursor, in: query, description: Go on where the last answer ended. Repeat the other parameters., schema: {type: string}}
        - &cursorHeader {name: Keelson-Cursor, in: header, description: "The same, for one that is too long for an address.", schema: {type: string}}
      responses:
        "200":
          description: No older than any message that was acknowledged before the first call, if it is `certain`.
          content:
            application/json:
              schema:
                type: object
                required: [message, certain, complete]
                properties:
                  message: &foundMessage
                    allOf: [{$ref: "#/components/schemas/Message"}, {required: [partition], properties: {partition: {type: integer}}}]
                  certain: {type: boolean, description: "If false and not `ambiguous`, it is the latest unless the key was also written to another partition, which was not searched or may have removed messages."}
                  ambiguous: {const: true, description: "The key is or may have been in several partitions, so `message` is only the likeliest. It can be a tombstone."}
                  others:
                    type: array
                    description: The key's last message in each other partition. Past 512 KiB, they have only these fields.
                    items: {type: object, required: [partition, offset, timestamp]}
                  complete: {const: true}
        "202":
          description: The call has used its second. Ask again with the `cursor`.
          content:
            application/json:
              schema: &searchProgress
                type: object
                required: [complete, cursor]
                properties:
                  complete: {type: boolean, description: Whether all that was saved before the call has been searched and given.}
                  cursor: {type: string}
                  heldBack: {const: true, description: A message of the key waits for a transaction to end.}
                  rewound: {const: true, description: "A recovery has taken the cursor back, so messages may repeat."}
                  expired: {const: true, description: Messages expired before the cursor came to them.}
        "404":
          description: "`no-such-key`: everything was searched. If the key was deleted, `partition`, `offset` and `timestamp` are its tombstone's."
          content: *problem
        "503": &searchUnavailable
          description: A partition cannot be read now. A `cursor` keeps what has been searched.
          content: *problem
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/history:
    get:
      operationId: history
      summary: Find a key's messages between two times, or follow them
      description: |
        With `Accept: text/event-stream` the answer has no end. Each event's `data` is a message, and the last of a page has a cursor as its `id`.
        Events named `rewound` and `expired` say what those fields do.
      x-needs: READ on the stream or the key
      parameters:
        - $ref: "#/components/parameters/name"
        - *searchedKey
        - *searchedPartition
        - *cursor
        - *cursorHeader
        - {name: from, in: query, description: "`start`, `end`, or the earliest timestamp, such as `2027-01-05T09:30:00Z`.", schema: {type: string, default: start}}
        - {name: to, in: query, description: Only messages with an earlier timestamp., schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: Not for events., schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - {name: wait, in: query, description: Seconds to go on looking if there is no message yet. Not for events., schema: {type: integer, minimum: 0, maximum: 60, default: 0}}
        - {name: Last-Event-ID, in: header, description: Events resume at this cursor., schema: {type: string}}
      responses:
        "200":
          description: The oldest first, tombstones included. A page may be empty though it is not `complete`.
          content:
            application/json:
              schema:
                allOf: [*searchProgress, {required: [messages], properties: {messages: {type: array, items: *foundMessage}}}]
            text/event-stream:
              schema: {type: string}
        "410":
          description: The cursor is of an earlier stream with this name.
          content: *problem
        "503": *searchUnavailable
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/batches:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/partition"
    post:
      operationId: publishBatch
      summary: Save several messages, which take consecutive sequence numbers
      description: Those that are saved already are skipped. The rest are stored together or not at all if they go to one partition and fit in `maxMessageBytes`, and otherwise in parts. The body may be gzipped, and have 16 MiB unpacked.
      x-needs: WRITE on the stream
      parameters:
        - $ref: "#/components/parameters/producerId"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/sameStream"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
      responses:
        "200":
          description: Every message is saved. `offset` is that of the first one stored now, if any was.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Saved"
                  - required: [stored, duplicates]
                    properties:
                      stored: {type: integer}
                      duplicates: {type: integer}
        "409": {$ref: "#/components/responses/Gap"}
        "503": {$ref: "#/components/responses/NotDone"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: createStream
      summary: Create a stream
      description: A setting that is left out takes its value from /v1/defaults, if that has one.
      x-needs: CREATE on the stream
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "201": &created
          description: The stream was created (201), or exists with the settings that were given (200).
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  partitions: {type: integer}
                  replicas: {type: integer}
                  created: {type: boolean}
        "200": *created
        "409": {description: "It exists with other settings, or there are too few nodes.", content: *problem}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: describeStream
      summary: A stream's settings, offsets, leaders and replicas
      x-needs: DESCRIBE on the stream or DESCRIBE on the cluster
      responses:
        "200":
          description: Its offsets are current. Sizes and backlogs are up to about a second old.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stream"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeStream
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Change some of a stream's settings
      description: >-
        A change of retention or compaction gets 504, with a detail that begins "Pending", while a
        partition has no majority within reach. It has been made, but what was due before may still go.
      x-needs: ALTER_CONFIGS on the stream
      requestBody:
        content:
          application/json:
            schema: &changes
              type: object
              additionalProperties: false
              properties:
                retentionMillis: {type: integer, minimum: -1}
                retentionBytes: {type: integer, minimum: -1}
                maxMessageBytes: {type: integer, minimum: 1, maximum: 8388608}
                settings: {$ref: "#/components/schemas/KafkaSettings"}
      responses: &done
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteStream
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - name: erase
          in: query
          description: Leave nothing to restore, on the nodes or in the archive. It also needs ALTER on the cluster.
          schema: {type: boolean, default: false}
      summary: Delete a stream and its messages
      description: >-
        It is done, and the name can be used again, once every node that held the stream or holds
        consumer groups has saved the deletion. Ask again to see whether it is still pending.
        With an archive, the stream can be restored until its grace ends.
      x-needs: DELETE on the stream
      responses:
        "202":
          description: The deletion is made but pending. These nodes may still serve the stream.
          content:
            application/json:
              schema:
                type: object
                properties:
                  pendingOn: {type: array, items: {type: integer}}
                  detail: {type: string}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/partitions:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: addPartitions
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Raise a stream's number of partitions
      description: It succeeds if the stream has that many already. The number can never be lowered. While the stream gets numbered batches that span partitions, a number that is not a multiple of the present one gets 409.
      x-needs: ALTER on the stream
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [partitions]
              additionalProperties: false
              properties:
                partitions: {type: integer, minimum: 1, description: How many there are to be in all.}
      responses: *done

  /v1/streams/{name}/pins:
    parameters:
      - $ref: "#/components/parameters/name"
    delete:
      operationId: unpinStream
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Let Keelson place the partitions that were placed by hand
      x-needs: ALTER on the cluster
      responses: *done

  /v1/settings:
    get:
      operationId: listSettings
      summary: Every setting that a stream has, with its default
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: The names are Kafka's, as in a stream's `settings`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  settings:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        type: {enum: [boolean, int, long, double, string, list]}
                        defaultValue: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/defaults:
    get:
      operationId: showDefaults
      summary: The settings that have been chosen for new streams
      x-needs: DESCRIBE_CONFIGS on the cluster
      responses:
        "200":
          description: The other settings have the defaults that /v1/settings lists.
          content:
            application/json:
              schema:
                type: object
                properties:
                  settings: {$ref: "#/components/schemas/KafkaSettings"}
                  etag: {type: string}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setDefaults
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Set some of the defaults; null among `settings` removes one
      description: They are copied into each stream as it is created. Defaults that keep less need If-Match.
      x-needs: ALTER_CONFIGS on the cluster
      requestBody:
        content:
          application/json:
            schema: *changes
      responses: *done
    delete:
      operationId: removeDefaults
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Remove all of the defaults
      x-needs: ALTER_CONFIGS on the cluster
      responses: *done

  /v1/streams:
    get:
      operationId: listStreams
      summary: A page of streams, in order of name
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: prefix, in: query, description: Keelson's own streams are listed only under a prefix., schema: {type: string}}
        - {name: search, in: query, description: "Only names that contain this, in either case.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
      responses:
        "200":
          description: Up to about a second old.
          content:
            application/json:
              schema:
                type: object
                properties:
                  streams: {type: array, items: {$ref: "#/components/schemas/Stream"}}
                  total: {type: integer}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traffic:
    get:
      operationId: traffic
      summary: Rank streams by rate or size, and users by rate
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: sort, in: query, description: By bytes a second, schema: {enum: [rate, size], default: rate}}
        - {name: search, in: query, description: Only names that contain this., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 30000, default: 100}}
      responses:
        "200":
          description: The greatest first. Rates are of five seconds. A stream's count what its leaders store and serve. Idle users are left out.
          content:
            application/json:
              schema:
                type: object
                properties:
                  streams: &ranked
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        perSecond: &rates
                          type: object
                          properties: {messagesIn: {type: number}, bytesIn: {type: number}, messagesOut: {type: number}, bytesOut: {type: number}}
                        sizeBytes: {type: integer, description: "One copy, with what is only in the bucket."}
                  users: *ranked
                  complete: {type: boolean, description: "False if a node did not answer, or told only of its greatest."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/clients:
    get:
      operationId: listClients
      summary: List connections, the MQTT sessions of clients that are away, and shared subscriptions
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: search, in: query, description: Only those with this in their name or address., schema: {type: string}}
        - {name: state, in: query, schema: &clientState {enum: [connected, away, shared]}}
        - {name: sort, in: query, description: By rate there is only one page., schema: {enum: [name, rate], default: name}}
        - {name: after, in: query, description: The last page's `next`., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 100}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  clients:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string, description: USER/CLIENT-ID. A shared subscription has its filter in place of an id.}
                        user: {type: string}
                        clientId: {type: string}
                        state: *clientState
                        protocol: {enum: [kafka, http, mqtt]}
                        address: {type: [string, "null"]}
                        node: {type: [integer, "null"]}
                        sinceMillis: {type: [integer, "null"], description: "When it connected, or went away."}
                        members: {type: [integer, "null"], description: The connected members of a shared subscription.}
                        perSecond: *rates
                        subscriptions: {type: integer}
                        filters: {type: array, items: {type: string}, description: The first five.}
                        backlog: {type: [integer, "null"], description: "The messages that it has yet to pass in their streams, whether or not they match. Null over more than 256 partitions."}
                        etag: {type: [string, "null"], description: "For If-Match, to end its MQTT session. If it is null, give `*`."}
                  total: {type: integer}
                  next: {type: [string, "null"]}
                  complete: {type: boolean, description: "False if a node did not answer, or has just restarted."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/clients/{client}:
    delete:
      operationId: disconnect
      summary: Close the connections that have this name
      x-needs: ALTER on the cluster
      parameters:
        - &clientName {name: client, in: path, required: true, description: "USER/CLIENT-ID, with the slash as %2F.", schema: {type: string}}
        - {name: address, in: query, description: Only the one from there., schema: {type: string}}
      responses:
        "200":
          description: They are being closed. The clients may connect again.
          content:
            application/json:
              schema: {type: object, properties: {disconnected: {type: integer}, complete: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sessions/{client}:
    delete:
      operationId: endSession
      summary: End an MQTT session, as a clean start of its client would
      x-needs: ALTER on the cluster
      parameters: [*clientName, {$ref: "#/components/parameters/ifMatch"}]
      responses:
        "204": {description: "Its connection is closed, its will is due, and its subscriptions have ended."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/groups:
    get:
      operationId: listGroups
      summary: A page of consumer groups, in order of name
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: limit, in: query, description: A page of large groups ends sooner., schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
      responses:
        "200":
          description: The partitions' ends are up to about a second old.
          content:
            application/json:
              schema:
                type: object
                properties:
                  groups:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        type: &groupType {enum: [classic, consumer], description: "The protocol, as in a consumer's `group.protocol`."}
                        state: &groupState {enum: [empty, rebalancing, stable]}
                        members: {type: integer}
                        streams: {type: array, items: {type: string}}
                        lag: &groupLag {type: [integer, "null"], description: Over all partitions of its streams. Null if a leader did not answer or if one has messages and no committed offset.}
                        lagAtMost: &lagAtMost {type: [integer, "null"], description: Counts all the messages of a partition with no committed offset.}
                  total: {type: integer}
                  next: {type: [string, "null"]}
                  complete: {type: boolean, description: "False if a coordinator did not answer, so that groups may be missing."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/groups/{name}:
    parameters:
      - &group {name: name, in: path, required: true, schema: {type: string, maxLength: 255}}
    get:
      operationId: describeGroup
      summary: A group's members, and its lag in each partition
      description: Without the rule on the cluster, only the streams that the user may describe are shown.
      x-needs: DESCRIBE on the group or DESCRIBE on the cluster
      responses:
        "200":
          description: The partitions' ends are up to about a second old.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  type: *groupType
                  state: *groupState
                  protocolType: {type: string, description: "`consumer`, unless the members are something else, such as Connect's workers."}
                  assignor: {type: string}
                  etag: {type: string, description: "For If-Match, and the same as the ETag header."}
                  lag: *groupLag
                  lagAtMost: *lagAtMost
                  members:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        instance: {type: [string, "null"], description: A static member's `group.instance.id`.}
                        clientId: {type: string}
                        host: {type: string}
                        partitions: {type: integer}
                  partitions:
                    type: array
                    description: All those of the streams in which the group has committed, or a member has been assigned any.
                    items:
                      type: object
                      properties:
                        stream: {type: string}
                        partition: {type: integer}
                        committedOffset: {type: [integer, "null"]}
                        startOffset: &fromLeader {type: [integer, "null"], description: Null if no leader answered.}
                        endOffset: *fromLeader
                        lag: {type: [integer, "null"]}
                        expired: {type: boolean, description: "The committed offset lies before the start, so messages may have gone unread."}
                        member: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteGroup
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Delete a group and its offsets
      x-needs: DELETE on the group
      responses:
        "204": {description: Done.}
        "409": &hasMembers {description: The group has members., content: *problem}
        default: {$ref: "#/components/responses/Problem"}

  /v1/groups/{name}/reset:
    parameters:
      - *group
    post:
      operationId: resetGroup
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Move the offsets of a group that has no members
      description: It also needs READ on each stream. With a `stream`, the group need not exist yet.
      x-needs: READ on the group
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [{required: [to]}, {required: [offset]}, {required: [timeMillis]}, {required: [offsets]}]
              properties:
                to: {enum: [earliest, latest]}
                offset: {type: integer, minimum: 0, description: One that is out of range becomes the partition's start or end.}
                timeMillis: {type: integer, minimum: 0, description: "The first message from this time on, or else the end."}
                offsets:
                  type: object
                  description: By stream and partition, to carry out just what a dry run has shown. The body has 256 KiB at most.
                  example: {scans: {"0": 40}}
                  additionalProperties: {type: object, additionalProperties: {type: integer, minimum: 0}}
                stream: {type: string, description: The default is every partition in which the group has committed.}
                partitions: {type: array, items: {type: integer}, description: The default is all of the stream's.}
                dryRun: {type: boolean, default: false}
      responses:
        "200":
          description: The offsets are saved, unless this was a dry run.
          content:
            application/json:
              schema:
                type: object
                properties:
                  dryRun: {type: boolean}
                  previousEtag: {type: string, description: "The group's etag before the reset. After a dry run, give it in If-Match."}
                  partitions:
                    type: array
                    items:
                      type: object
                      properties:
                        stream: {type: string}
                        partition: {type: integer}
                        previousOffset: {type: [integer, "null"]}
                        offset: {type: integer}
        "409": *hasMembers
        "503": {$ref: "#/components/responses/NotDone"}
        "504": {$ref: "#/components/responses/Unknown"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/take:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: takeJobs
      summary: Lock some of a stream's messages for one worker of a group
      description: >
        It also needs READ on the group. The first take makes the group's queue, at the stream's start unless
        `share.auto.offset.reset` is set.
      x-needs: READ on the stream
      parameters:
        - {name: group, in: query, required: true, schema: {type: string, maxLength: 255}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1}}
        - {name: wait, in: query, description: Seconds to wait for a job., schema: {type: integer, minimum: 0, maximum: 60, default: 20}}
      responses:
        "200":
          description: There are no jobs if the wait ended first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  lockMillis: {type: integer, description: "How long the worker has, from now and from each renewal."}
                  jobs:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Message"
                        - properties:
                            token: {type: string}
                            delivery: {type: integer, description: 1 the first time.}
                            partition: {type: integer}
        "409": {description: "A consumer group has the name, there is no room, or the feature level is below 7.", content: *problem}
        default: {$ref: "#/components/responses/Problem"}

  /v1/queues/{name}/accept:
    parameters:
      - *group
    post:
      operationId: acceptJobs
      summary: Finish jobs for good
      description: &byToken >
        It also needs READ on each job's stream. Any node takes any token. Each token succeeds or fails by itself,
        and a problem names in `failedTokens` those that did not succeed.
      x-needs: READ on the group
      parameters: &token
        - {name: token, in: query, schema: {type: string}}
      requestBody: &tokens
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                tokens: {type: array, maxItems: 1000, items: {type: string}}
      responses: &acknowledged
        "204": {description: Done. An acceptance or a rejection is fsynced on a majority.}
        "409": {description: "`job-not-held`: the lock has ended, or the token is wrong or has been used.", content: *problem}
        "504": {description: It may or may not be done. Send it again., content: *problem}
        default: {$ref: "#/components/responses/Problem"}

  /v1/queues/{name}/release:
    parameters:
      - *group
    post:
      operationId: releaseJobs
      summary: Have jobs delivered again, unless they have had all their deliveries
      description: *byToken
      x-needs: READ on the group
      parameters: *token
      requestBody: *tokens
      responses: *acknowledged

  /v1/queues/{name}/reject:
    parameters:
      - *group
    post:
      operationId: rejectJobs
      summary: Give jobs up, as dead letters
      description: *byToken
      x-needs: READ on the group
      parameters: *token
      requestBody: *tokens
      responses: *acknowledged

  /v1/queues/{name}/renew:
    parameters:
      - *group
    post:
      operationId: renewJobs
      summary: Start jobs' locks again
      description: *byToken
      x-needs: READ on the group
      parameters: *token
      requestBody: *tokens
      responses: *acknowledged

  /v1/queues:
    get:
      operationId: listQueues
      summary: A page of share groups, in order of name
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
      responses:
        "200":
          description: The counts are from the partitions' leaders.
          content:
            application/json:
              schema:
                type: object
                properties:
                  queues:
                    type: array
                    items: &queue
                      type: object
                      properties:
                        name: {type: string}
                        members: {type: integer, description: Kafka's clients. Workers over HTTP do not join.}
                        streams: {type: array, items: {type: string}}
                        jobs: &jobCounts
                          type: [object, "null"]
                          description: Null if a leader did not answer.
                          properties:
                            waiting: {type: integer, description: "By offsets, so it may include markers and what compaction has removed."}
                            held: {type: integer}
                            dying: {type: integer, description: Their dead letters are not yet stored.}
                            dead: {type: integer}
                            expired: {type: integer, description: Retention deleted them undone.}
                            oldestAgeMillis: {type: integer, description: "Of the unfinished jobs, by their timestamps."}
                  total: {type: integer}
                  next: {type: [string, "null"]}
                  complete: {type: boolean, description: "False if a coordinator did not answer, so that groups may be missing."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/queues/{name}:
    parameters:
      - *group
    get:
      operationId: describeQueue
      summary: A share group's settings, and its jobs in each partition
      description: Without the rule on the cluster, only the streams that the user may describe are shown.
      x-needs: DESCRIBE on the group or DESCRIBE on the cluster
      responses:
        "200":
          description: The counts are from the partitions' leaders.
          content:
            application/json:
              schema:
                allOf:
                  - *queue
                  - properties:
                      etag: {type: string}
                      settings: {type: object, additionalProperties: {type: string}, description: It has share.auto.offset.reset only if that is set.}
                      partitions:
                        type: array
                        items:
                          type: object
                          properties:
                            stream: {type: string}
                            partition: {type: integer}
                            startOffset: {type: [integer, "null"], description: All jobs below it are finished.}
                            jobs: *jobCounts
                            obstacle: {type: [string, "null"], description: Why its dead letters wait.}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: alterQueue
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Change some settings of a share group, which need not exist yet
      x-needs: ALTER_CONFIGS on the group
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [settings]
              additionalProperties: false
              properties:
                settings:
                  type: object
                  description: By Kafka's names. Null restores a default.
                  example: {share.delivery.count.limit: 3}
                  additionalProperties: {type: [string, integer, boolean, "null"]}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteQueue
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Delete a share group and its queues. Its settings stay.
      x-needs: DELETE on the group
      responses:
        "204": {description: Done.}
        "409": {description: "The group has members, or jobs that are held.", content: *problem}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: clusterStatus
      summary: The verdict on the cluster, with every node's figures and latest events
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: Gathered from all nodes, up to about a second ago.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ClusterStatus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status/history:
    get:
      operationId: clusterHistory
      summary: Disk latency, publish latency and traffic, for each of the last 300 seconds
      description: Each node remembers its own figures. Those of a node that is down, or from before its restart, are missing.
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: The newest first. A cluster of over 388 nodes gives fewer seconds.
          content:
            application/json:
              schema:
                type: object
                properties:
                  seconds:
                    type: array
                    items:
                      type: object
                      properties:
                        ageSeconds: {type: integer}
                        slowestDiskMillis: {type: number}
                        medianDiskMillis: {type: number}
                        slowDisk: {type: boolean, description: Whether any node counted its disk as slow.}
                        worstP99Millis: {type: number, description: The highest of the nodes' own p99s; 0 with no publishes.}
                        medianP99Millis: {type: number}
                        messagesPerSecond: {type: integer}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status/partitions:
    get:
      operationId: troubledPartitions
      summary: The partitions, of all streams, whose condition is not `ok`
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: At most 200, the gravest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  more: {type: boolean, description: Whether others were left out.}
                  partitions:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Partition"
                        - properties: {stream: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/node:
    get:
      operationId: nodeStatus
      summary: This node's own figures
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: No other node is asked.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NodeStatus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster:
    put:
      operationId: foundCluster
      summary: Found the cluster, unless there is one
      description: >
        This is `keelson init`. Every seed must be up and empty. If a member of an earlier cluster calls a seed meanwhile, the
        seeds join that cluster instead. After a 503, which says what is missing, the order has lapsed. Before there is a
        cluster, only the administrator can sign in, and only for this.
      x-needs: CLUSTER_ACTION on the cluster
      parameters:
        - name: listenMillis
          in: query
          description: For how long the seeds must all have listened for such members. Give 0 only if there can be none.
          schema: {type: integer, minimum: 0, maximum: 30000, default: 4000}
        - name: restore
          in: query
          description: An archive's URL. The cluster is founded from the backup there. Repeat the request for as long as the answer is 202.
          schema: {type: string}
      responses:
        "200":
          description: This node belongs to a cluster.
          content:
            application/json:
              schema:
                type: object
                properties:
                  created: {type: boolean, description: False if the cluster was there already.}
                  done: {type: boolean, description: This and the rest come only with `restore`.}
                  backup: {type: string, description: The URL of the old cluster's folder.}
                  metadataAsOf: {type: string, format: date-time, description: "Later changes to streams, users, rules and revocations may be missing."}
                  transactionsAsOf: {type: string, format: date-time, description: The instant at which groups and all partitions with transactions end.}
                  outsideCut: {type: array, items: {type: string}, description: "Streams whose points in the last cut were missing, so that their last transactions may be torn."}
                  partitions: &restoredEnds
                    type: array
                    items:
                      type: object
                      properties:
                        stream: {type: string}
                        partition: {type: integer}
                        endOffset: {type: integer, description: The messages below this offset are back.}
                        resumeOffset: {type: integer, description: The offset of the first new message.}
        "202": &restoring
          description: The restore is under way.
          content:
            application/json:
              schema:
                type: object
                properties:
                  done: {type: boolean}
                  step: {type: string}
                  obstacle: {type: [string, "null"], description: Why the step is being repeated.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{name}/undelete:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      operationId: undeleteStream
      summary: Bring back the last deleted stream of this name
      description: Repeat the request for as long as the answer is 202.
      x-needs: ALTER on the cluster
      parameters:
        - {name: as, in: query, description: Another name for it., schema: {type: string}}
      responses:
        "200":
          description: The stream is back.
          content:
            application/json:
              schema:
                type: object
                properties:
                  done: {type: boolean}
                  mayLack: {type: [string, "null"], description: "Null unless its replicas were gone, and so it may not be whole. Otherwise there are no partitions either."}
                  partitions: *restoredEnds
        "202": *restoring
        default: {$ref: "#/components/responses/Problem"}

  /v1/deleted-streams:
    get:
      operationId: listDeletedStreams
      summary: The deleted streams that still have their replicas, the oldest first
      x-needs: ALTER on the cluster
      responses:
        "200":
          description: Each can be restored exactly.
          content:
            application/json:
              schema:
                type: object
                properties:
                  streams:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        name: {type: string}
                        partitions: {type: integer}
                        deletedAt: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Problem"}

  /v1/deleted-streams/{id}:
    parameters:
      - {name: id, in: path, required: true, description: From the list of deleted streams., schema: {type: string}}
    delete:
      operationId: eraseDeletedStream
      summary: End a deleted stream's grace now, so that it cannot be restored
      x-needs: ALTER on the cluster
      responses: *done

  /v1/streams/{name}/unexpire:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      operationId: unexpireMessages
      summary: Bring back the deleted messages that the archive still has, and that the stream's retention would now keep
      description: Repeat the request for as long as the answer is 202.
      x-needs: ALTER on the cluster
      responses:
        "200":
          description: Where each partition starts now.
          content:
            application/json:
              schema: {type: object, properties: {done: {type: boolean}, startOffsets: {type: array, items: {type: integer}}}}
        "202": *restoring
        default: {$ref: "#/components/responses/Problem"}

  /v1/transactions/{transaction}/commit:
    parameters: &transactionInDoubt
      - name: transaction
        in: path
        required: true
        description: The name that the status gives a transaction in doubt.
        schema: {type: string, pattern: "^[0-9a-f]{32}$"}
    post:
      operationId: commitTransactionInDoubt
      summary: Commit a transaction whose commit a recovery may have lost
      x-needs: ALTER on the cluster
      responses: &transactionEnded
        "204": {description: "The decision is saved, and cannot be changed. Its markers follow."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/transactions/{transaction}/abort:
    parameters: *transactionInDoubt
    post:
      operationId: abortTransactionInDoubt
      summary: Abort a transaction whose commit a recovery may have lost
      x-needs: ALTER on the cluster
      responses: *transactionEnded

  /v1/features:
    get:
      operationId: getFeatures
      summary: The cluster's feature level, as this node knows it
      x-needs: DESCRIBE on the cluster
      parameters:
        - name: confirmed
          in: query
          description: Answer only once the controller has confirmed what this node knows, or else with 503.
          schema: {type: boolean, default: false}
      responses:
        "200": &features
          description: The level, and the features that depend on it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Features"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setFeatureLevel
      summary: Raise the feature level
      description: >
        Every node must be up and support the level. A raise cannot be undone. The answer is 202 while nodes are still
        marking their data folders: ask with GET until `risingTo` is null. Until then, the present level calls the raise off.
        Every cluster is past levels 1 to 3, so a request for one of those is answered with the present level.
      x-needs: ALTER on the cluster
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [level], properties: {level: {type: integer}}}
      responses:
        "200": *features
        "202": *features
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: The cluster's members, as this node knows them
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: A drain is over when the node's `replicas` is 0.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: {type: array, items: {$ref: "#/components/schemas/Member"}}
                  complete: {type: boolean, description: False if the controller has not confirmed the list.}
                  etag: &listTag {type: string, description: "For If-Match, and the same as the ETag header."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    delete:
      operationId: removeNode
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Forget a node that has been drained
      description: It is refused while the node has set-aside messages to return. After a recovery or a restore, a node that does not answer must first be declared dead.
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/check:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      operationId: checkNode
      summary: Say whether a node is safe to stop
      description: >-
        It is safe if each of its partitions has, without it, a majority of voters that are up and caught up,
        and neither slow, full, sick nor stopping. This only looks. Before you stop the node, ask with POST.
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: allowFewReplicas, in: query, description: Accept that partitions with fewer than three replicas stop with the node., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The verdict, whether safe or not. What cannot be found out counts as not safe.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StopCheck"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: claimNodeStop
      summary: Say whether a node is safe to stop, and keep it so
      description: >-
        As GET, but after the answer "safe" every other check counts the node as gone, for 30 s or until it has restarted.
        So begin the stop within that time. Two calls at once can both be refused: repeat after a random pause.
      x-needs: DESCRIBE on the cluster
      parameters:
        - {name: allowFewReplicas, in: query, description: Accept that partitions with fewer than three replicas stop with the node., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The verdict, whether safe or not. What cannot be found out counts as not safe.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StopCheck"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{id}/drain:
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: drainNode
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Start to move a node's replicas elsewhere
      x-needs: ALTER on the cluster
      responses: *done
    delete:
      operationId: resumeNode
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Undo a drain
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/dead:
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: declareNodeDead
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Say that a node will not run again from its data folder
      description: >-
        Deletions and revocations stop waiting for it. If a process that was replaced under this id
        is awaited, this is said of that process.
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/vouch:
    parameters:
      - $ref: "#/components/parameters/id"
    post:
      operationId: vouchForStart
      summary: Say that a node's data was not restored or cloned, and that no recovery was made while it was away
      description: Its replicas then stop waiting for absent nodes. This needs no controller. If it is not true, saved messages can be lost.
      x-needs: ALTER on the cluster
      parameters:
        - {name: start, in: query, description: "As the status names it. If the node has rebooted since, the answer is 409.", schema: {type: string}}
      responses: *done

  /v1/users:
    get:
      operationId: listUsers
      summary: The users who have a password
      x-needs: DESCRIBE on the cluster
      parameters: &listing
        - {name: prefix, in: query, description: "Only those whose name starts with this. A rule goes by its user, and a revocation by `FLEET:DEVICE`.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A page, in order of name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  users: {type: array, items: {$ref: "#/components/schemas/User"}}
                  etag: *listTag
                  total: {type: integer}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}

  /v1/users/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9._@-]{1,64}$"}}
    put:
      operationId: setPassword
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Add a user, or change a password
      x-needs: ALTER on the cluster
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [password]
              properties:
                password: {type: string}
                mechanisms: {type: array, description: Added to those that the user has. A new user gets the first by default., items: {enum: [SCRAM-SHA-256, SCRAM-SHA-512]}}
      responses: &held
        "204": {description: "Done, and it holds on every node."}
        "202":
          description: The change is made, but some nodes may not have it. Ask again to see whether it holds.
          content:
            application/json:
              schema:
                type: object
                properties:
                  pendingOn: {type: array, items: {type: integer}}
                  detail: {type: string}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteUser
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Delete a user and the user's rules, if there are any
      x-needs: ALTER on the cluster
      responses: *held

  /v1/rules:
    get:
      operationId: listRules
      summary: The rules of users, fleets and devices
      x-needs: DESCRIBE on the cluster
      parameters: *listing
      responses:
        "200":
          description: A page, in order of name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
                  etag: *listTag
                  total: {type: integer}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeRules
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Add and remove rules
      description: The body has 64 KiB at most. After a failure some changes may have been made, so send it again.
      x-needs: ALTER on the cluster
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {type: array, items: {$ref: "#/components/schemas/Rule"}}
                remove: {type: array, items: {$ref: "#/components/schemas/Rule"}}
      responses: *held

  /v1/fleets:
    get:
      operationId: listFleets
      summary: The fleets, whose devices sign in by certificate or token
      x-needs: DESCRIBE on the cluster
      parameters: *listing
      responses:
        "200":
          description: A page, in order of name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  fleets: {type: array, items: {$ref: "#/components/schemas/Fleet"}}
                  etag: *listTag
                  total: {type: integer}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}

  /v1/fleets/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,32}$"}}
    put:
      operationId: setFleet
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Add a fleet, or replace its authorities and keys
      x-needs: ALTER on the cluster
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Fleet"}
      responses: *held
    delete:
      operationId: deleteFleet
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Delete a fleet and its rules, but not its revocations
      x-needs: ALTER on the cluster
      responses: *held

  /v1/revocations:
    get:
      operationId: listRevocations
      summary: The certificates and tokens that are shut out
      x-needs: DESCRIBE on the cluster
      parameters: *listing
      responses:
        "200":
          description: A page, in order of name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
                  etag: *listTag
                  total: {type: integer}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeRevocations
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Shut devices out, or let them in again
      description: The body has 64 KiB at most. After a failure some changes may have been made, so send it again.
      x-needs: ALTER on the cluster
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
                remove: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
      responses: *held

  /v1/quotas:
    get:
      operationId: listQuotas
      summary: The users who have quotas
      x-needs: DESCRIBE_CONFIGS on the cluster
      responses:
        "200":
          description: In order of name. The user `*` has the defaults.
          content:
            application/json:
              schema:
                type: object
                properties:
                  quotas:
                    type: array
                    items:
                      allOf:
                        - {type: object, properties: {user: {type: string}}}
                        - $ref: "#/components/schemas/Quotas"
        default: {$ref: "#/components/responses/Problem"}

  /v1/quotas/{name}:
    parameters:
      - {name: name, in: path, required: true, description: "The user, or `*` for the defaults.", schema: {type: string}}
    patch:
      operationId: setQuotas
      summary: Set some of a user's quotas; null removes one
      x-needs: ALTER_CONFIGS on the cluster
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Quotas"}
      responses: *done
    delete:
      operationId: removeQuotas
      summary: Remove all of a user's quotas
      x-needs: ALTER_CONFIGS on the cluster
      responses: *done

  /v1/merges:
    get:
      operationId: listMerges
      summary: The changes with which nodes have returned after a recovery of the controller
      x-needs: ALTER on the cluster
      responses:
        "200":
          description: The merges that have not been dismissed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  merges:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        omitted: {type: integer, description: How many more items did not fit.}
                        items:
                          type: array
                          items:
                            type: object
                            properties:
                              action: {type: string, description: As in the audit log.}
                              target: {type: string}
                              details: {type: string}
                              taken: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}

  /v1/audit:
    get:
      operationId: readAuditLog
      summary: Who changed streams, users, rules and nodes, and who tried to
      description: >
        With neither `from` nor `after`, the newest records, which any node has even with no controller.
        A page may have fewer than `limit`, but is empty only at the log's end.
      x-needs: ALTER on the cluster
      parameters:
        - {name: from, in: query, description: "`start`, or a time like 2027-01-05T09:30:00Z.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: Records, oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: integer}
                  records:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        time: {type: string, format: date-time}
                        user: {type: string}
                        address: {type: string}
                        protocol: {enum: [kafka, http, "", "kafka, copy", "http, copy", ", copy"]}
                        node: {type: integer, description: The node that the client asked.}
                        action: {type: string}
                        items:
                          type: array
                          items:
                            type: object
                            properties:
                              target: {type: string}
                              details: {type: string}
                              result: {enum: [done, started, denied, refused, unknown]}
        default: {$ref: "#/components/responses/Problem"}

  /v1/recovery:
    description: For partitions that have lost their majority. The controller is always included if it needs it.
    parameters:
      - {name: stream, in: query, description: "Only this stream, which may be an internal one.", schema: {type: string}}
      - {name: partition, in: query, description: Only this partition of it., schema: {type: integer, minimum: 0}}
      - {name: overrule, in: query, description: "Go on with this node's history, and give up those of its rivals.", schema: {type: boolean}}
    get:
      operationId: planRecovery
      summary: Show what a recovery would keep and give up. Nothing changes.
      x-needs: ALTER on the cluster
      responses: &recoveryPlan
        "200":
          description: The plan.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RecoveryPlan"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: recover
      summary: Carry out a plan. This can lose messages that were saved.
      description: The answer is 409 if the plan no longer holds, or if `lost` leaves out one of its absent nodes. After a 504, a new plan has what is left to do.
      x-needs: ALTER on the cluster
      parameters:
        - {name: plan, in: query, required: true, description: The plan's id., schema: {type: string}}
        - {name: lost, in: query, description: "Your word that these nodes are stopped and may be given up: the plan's `absent`, with commas between.", schema: {type: string}}
      responses: *recoveryPlan

  /v1/recovery/append:
    post:
      operationId: appendReturned
      deprecated: true
      summary: Always refused (400). Read the returned stream, publish again what is still wanted, and delete it.
      x-needs: ALTER on the cluster
      parameters:
        - {name: stream, in: query, description: Ignored., schema: {type: string}}
        - {name: id, in: query, description: Ignored., schema: {type: string}}
      responses:
        default: {$ref: "#/components/responses/Problem"}

  /v1/recovery/resume-cleanup:
    post:
      operationId: resumeCleanup
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      summary: Let retention and compaction go by the streams' settings again, after a recovery of the controller has paused them.
      x-needs: ALTER on the cluster
      responses: *done

  /v1/merges/{merge}:
    parameters:
      - {name: merge, in: path, required: true, description: The `id` in the list of merges., schema: {type: integer}}
    delete:
      operationId: dismissMerge
      summary: Remove a merge from the list and from the status
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/fault:
    description: Both the node that is called and the one that is named must have been started with `--faults`.
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: setFault
      summary: Slow or stall a node's disk
      x-needs: ALTER on the cluster
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - required: [syncDelayMillis]
                  properties:
                    syncDelayMillis: {type: integer, minimum: 1, maximum: 600000}
                    percent: {type: number, exclusiveMinimum: 0, maximum: 100, default: 100}
                - required: [stall]
                  properties:
                    stall: {const: true}
      responses: *done
    delete:
      operationId: clearFault
      summary: Heal a node's disk
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/fault/network:
    description: Call the node that is named. It must have been started with `--faults`.
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: setNetworkFault
      summary: Cut a node off from its peers, lose packets that it sends them, or delay it both ways
      x-needs: ALTER on the cluster
      requestBody:
        required: true
        content:
          application/json:
            schema:
              minProperties: 1
              properties:
                cut: {type: boolean}
                lossPercent: {type: number, minimum: 0, exclusiveMaximum: 100}
                delayMillis: {type: integer, minimum: 0, maximum: 10000}
      responses: *done
    delete:
      operationId: clearNetworkFault
      summary: Heal a node's network
      x-needs: ALTER on the cluster
      responses: *done

  /v1/nodes/{id}/fault/cpu:
    description: Call the node that is named. It must have been started with `--faults`.
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: setCpuFault
      summary: Make a node stand still again and again, or starve it of CPU
      x-needs: ALTER on the cluster
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - required: [stutterMillis]
                  properties:
                    stutterMillis: {type: integer, minimum: 1, maximum: 10000}
                - required: [starveFactor]
                  properties:
                    starveFactor: {type: integer, minimum: 1, maximum: 100}
      responses: *done
    delete:
      operationId: clearCpuFault
      summary: Heal a node's CPU
      x-needs: ALTER on the cluster
      responses: *done

  /healthz:
    get:
      operationId: health
      summary: Whether the node's event loop runs
      x-needs: nothing
      security: []
      responses:
        "200": {description: "It does, whatever the state of its disk."}

  /readyz:
    get:
      operationId: readiness
      summary: Whether clients should be sent here
      x-needs: nothing
      security: []
      responses:
        "200": {description: Yes. A node with a slow or full disk forwards what it gets.}
        "503": {description: "It has not yet joined, is cut off, or is stopping.", content: *problem}

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, for Prometheus
      x-needs: DESCRIBE on the cluster
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Problem"}

  /openapi.yaml:
    get:
      operationId: describeApi
      summary: This file
      x-needs: nothing
      security: []
      responses:
        "200": {description: This file.}

components:
  securitySchemes:
    basic: {type: http, scheme: basic}
    token: {type: http, scheme: bearer, bearerFormat: JWT}
    certificate: {type: mutualTLS}

  parameters:
    name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[a-zA-Z0-9._-]{1,249}$"}}
    id: {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
    partition:
      name: partition
      in: query
      description: Without it, a message's key chooses as in Kafka, and one with no key goes to partition 0. A read must name one if the stream has several.
      schema: {type: integer, minimum: 0}
    ifMatch:
      name: If-Match
      in: header
      description: >-
        The `etag` that a GET of the stream, the group, a list of accounts, of clients or of nodes gave, or `*` for no condition.
        If the target has been changed since, the answer is 412. A change that deletes or replaces something gets 428 without
        this header: a deletion, a reset, settings that keep less, a new password or new keys, a removed rule or revocation,
        a node's death, and the resumption of cleanup.
      schema: {type: string}
    sameStream:
      name: If-Match
      in: header
      description: The stream's `etag`. If the stream has been made again since, the answer is 412. Other changes do not count.
      schema: {type: string}
    producerId:
      name: Producer-Id
      in: header
      description: The device's own name. Without it and Sequence, a retry may be stored twice.
      schema: {type: string, minLength: 1, maxLength: 128}
    sequence:
      name: Sequence
      in: header
      description: That of the first message. Each producer counts from 0 in each stream, whatever its keys, and skips none. A `partition` above 0 counts by itself.
      schema: {type: integer, minimum: 0, maximum: 2147483646}

  responses:
    Gap: {description: "Not stored. A number was skipped (go on from `expected`), or is used by a message that differs or cannot be compared (`next` is the first unused one).", content: *problem}
    NotDone: {description: This request stored nothing. Send it again., content: *problem}
    Unknown: {description: It may or may not be stored. Send it again with the same Sequence., content: *problem}
    Problem: {description: "An error. Only 500 and 504 leave the outcome open.", content: *problem}

  schemas:
    StopCheck:
      type: object
      properties:
        node: {type: integer}
        safe: {type: boolean}
        reason: {type: string}
        partitions: {type: integer, description: "Those that the node holds, the controller's included. 0 if that is not known."}
        atRisk: {type: integer, description: Those of them that stand in the way.}
    RecoveryPlan:
      type: object
      properties:
        id: {type: string, description: "Changes if the partitions, their survivors or what they may lose do."}
        unreachable: &nodeIds {type: array, items: {type: integer}}
        absent: {type: array, items: {type: integer}, description: The unreachable nodes that must be named in `lost`.}
        httpAddresses: {type: object, additionalProperties: {type: string}, description: "The absent nodes' HTTP addresses, by id. Do not give up a node that answers there."}
        rivals: {type: array, items: {type: integer}, description: Nodes that a rival recovery has left with another history.}
        partitions:
          type: array
          items:
            type: object
            properties:
              stream: &streamOrController {type: [string, "null"], description: Null for the controller.}
              partition: {type: integer}
              survivor: {type: integer, description: The node whose log goes on.}
              savedOffset: {type: integer, description: Every saved message below this offset is kept.}
              endOffset: {type: integer, description: "The end of the survivor's log. New messages get much higher offsets."}
              loss:
                enum: [none_known, unknown, certain]
                description: Whether saved messages are lost. With `none_known` they are only if the folders are old copies.
              unreachable: *nodeIds
              empty: {type: array, items: {type: integer}, description: Nodes that answered without the logs with which they voted.}
              replicas: *nodeIds
              minCopies: {type: integer, description: It takes messages again once this many replicas vote.}
        skipped:
          type: array
          description: Partitions with no leader that would not be recovered.
          items:
            type: object
            properties:
              stream: *streamOrController
              partition: {type: integer}
              why: {enum: [has_majority, changing, no_replica, downloading, disk_full]}

    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type:
          enum:
            - urn:keelson:bad-request
            - urn:keelson:unidentified
            - urn:keelson:forbidden
            - urn:keelson:not-found
            - urn:keelson:no-such-stream
            - urn:keelson:no-such-key
            - urn:keelson:no-such-client
            - urn:keelson:no-such-group
            - urn:keelson:no-such-node
            - urn:keelson:method-not-allowed
            - urn:keelson:request-timeout
            - urn:keelson:sequence-gap
            - urn:keelson:sequence-reused
            - urn:keelson:sequence-used
            - urn:keelson:job-not-held
            - urn:keelson:conflict
            - urn:keelson:other-stream
            - urn:keelson:precondition-failed
            - urn:keelson:precondition-required
            - urn:keelson:too-large
            - urn:keelson:address-too-long
            - urn:keelson:headers-too-large
            - urn:keelson:expectation-failed
            - urn:keelson:unknown-method
            - urn:keelson:unsupported-version
            - urn:keelson:unsupported-encoding
            - urn:keelson:out-of-range
            - urn:keelson:unreadable-batch
            - urn:keelson:over-quota
            - urn:keelson:internal
            - urn:keelson:unsupported-transfer
            - urn:keelson:unavailable
            - urn:keelson:outcome-unknown
            - urn:keelson:disk-full
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: What happened and what to do.}
        expected: {type: integer}
        sequence: {type: integer, description: The first number that a different message has.}
        next: {type: integer, description: "The first number that the producer has not used, or the offset after an unreadable batch."}
        maxBytes: {type: integer}
        startOffset: {type: integer}
        endOffset: {type: integer}
    Saved:
      type: object
      required: [offset, duplicate]
      properties:
        offset: {type: [integer, "null"], description: Null for a duplicate whose offset is no longer known.}
        duplicate: {type: boolean, description: True if this request stored nothing new.}
        partition: {type: integer, description: "That of `offset`, if keys chose among several."}
    Batch:
      type: object
      required: [messages]
      additionalProperties: false
      properties:
        messages:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            type: object
            additionalProperties: false
            oneOf: [{required: [value]}, {required: [valueBase64]}]
            properties:
              value: {type: [string, object, array, "null"], description: "An object or array is stored as its JSON text. Null, with a key, is a tombstone: it deletes that key from a compacted stream."}
              valueBase64: &base64 {type: string, contentEncoding: base64}
              key: {type: [string, "null"]}
              keyBase64: *base64
              timestamp: {type: [integer, string], minimum: 0, description: "Milliseconds since 1970, or as `2027-01-05T09:30:00Z`. The default is now."}
              headers: {type: [object, array], description: "Names and their values, or a list as in a Message. A batch has 100,000 at most."}
    Message:
      type: object
      description: Bytes that are UTF-8 text come as `value` or `key`; any others in the Base64 field instead.
      required: [offset, timestamp]
      properties:
        offset: {type: integer}
        timestamp: {type: integer}
        first:
          type: object
          description: Only in a returned stream. Sorting by `epoch` and then by `offset` gives the order that the messages first had.
          properties:
            epoch: {type: integer}
            offset: {type: integer}
        key: {type: string}
        keyBase64: *base64
        value: {type: [string, "null"]}
        valueBase64: *base64
        headers:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              nameBase64: *base64
              value: {type: [string, "null"]}
              valueBase64: *base64
    Page:
      type: object
      required: [messages, position, next, startOffset, endOffset]
      properties:
        messages: {type: array, items: {$ref: "#/components/schemas/Message"}}
        position: {type: string, description: The `from` of the next read.}
        next: {type: integer, description: "The offset of that position, to compare with `endOffset`."}
        startOffset: {type: integer}
        endOffset: {type: integer}
        recovered: {$ref: "#/components/schemas/Recovered"}
        mayBeOtherStream: {type: boolean, description: "`from` was a bare offset, and an earlier stream may have had this name. If the offset is from that one, read from `start`."}
    Recovered:
      type: object
      description: Because of a recovery, what this reader had read from `safeOffset` on may not be in the stream.
      required: [safeOffset, rewound]
      properties:
        safeOffset: {type: integer}
        rewound: {type: boolean, description: Whether the messages that follow begin there.}
    Settings:
      type: object
      additionalProperties: false
      properties:
        partitions: {type: integer, minimum: 1, default: 1}
        replicas: {type: integer, minimum: 1, maximum: 7, description: "The default is 3, or as many as there are nodes. Where there are three nodes, 2 gets 3."}
        retentionMillis: {type: integer, minimum: -1, default: 604800000, description: -1 is no limit.}
        retentionBytes: {type: integer, minimum: -1, default: -1, description: For each partition.}
        maxMessageBytes: {type: integer, minimum: 1, maximum: 8388608, default: 1048588, description: Of a batch as stored.}
        settings: {$ref: "#/components/schemas/KafkaSettings"}
    KafkaSettings:
      type: object
      description: Topic settings under Kafka's names, as listed in docs/compatibility.md. In a request, null restores the default, unless the stream would then keep less.
      additionalProperties: {type: [string, "null"]}
      example: {compression.type: zstd}
    Stream:
      type: object
      properties:
        name: {type: string}
        internal: {type: boolean}
        retentionMillis: {type: integer}
        retentionBytes: {type: integer}
        maxMessageBytes: {type: integer}
        settings: {$ref: "#/components/schemas/KafkaSettings"}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        etag: {type: string, description: "For If-Match, and the same as the ETag header. A list leaves it out."}
        mayBeStale: {type: boolean, description: "True if the node could not reach the controller, so that the settings and the number of partitions may have changed."}
    Partition:
      type: object
      properties:
        partition: {type: integer}
        pinned: {type: boolean, description: "Whether its replicas were placed by hand, and so are left out of balancing."}
        condition:
          enum: [no_leader, stuck, under_replicated, ok]
          description: A partition is `stuck` if it has a leader, but has saved nothing for five seconds of trying.
        log:
          type: [object, "null"]
          description: Null if no leader answered.
          properties:
            leader: {type: integer}
            epoch: {type: integer}
            startOffset: {type: integer}
            endOffset: {type: integer}
            sizeBytes: {type: integer}
            archivedBytes: {type: integer, description: About how much more is only in the bucket. Absent if none.}
            jumps:
              type: array
              description: The offsets that recoveries and restores have skipped, if any.
              items: {type: object, properties: {fromOffset: {type: integer}, toOffset: {type: integer}}}
        replicas:
          type: array
          items:
            type: object
            properties:
              node: {type: integer}
              role: {enum: [leader, follower, joining, replaced, down, unknown]}
              backlogEntries: {type: integer}
              behind: {type: boolean, description: "Whether it is up, and has not been caught up for two seconds."}
              spare: {type: boolean, description: "Whether it is a spare, which may lack the older messages."}
    Member:
      type: object
      properties:
        id: {type: integer}
        rack: {type: string}
        state: &state {enum: [active, away, draining]}
        up: {type: boolean}
        replicas: {type: integer}
        kafka: {type: string}
        http: {type: string}
        release: &release
          type: object
          description: What the node ran when it last registered.
          properties:
            version: {type: string}
            wireVersions: &range {type: object, properties: {min: {type: integer}, max: {type: integer}}}
            featureLevels: *range
    User:
      type: object
      properties:
        name: {type: string}
        administrator: {type: boolean}
        mechanisms: {type: array, items: {type: string}}

    Rule:
      type: object
      required: [user, operation]
      properties:
        user: {type: string, description: "A user, `*`, `FLEET:DEVICE` or `FLEET:*`."}
        permission: {enum: [allow, deny], default: allow}
        operation: {type: string, description: "One of Kafka's, such as `read`, `write` or `all`."}
        type: {type: string, default: topic, description: "`topic`, `group` or `cluster`."}
        name: {type: string, description: "A stream, `STREAM/KEY` or a group. `{device}` stands for a device's own name."}
        prefix: {type: boolean, default: false}
        fault: {type: string, readOnly: true, description: "Why this rule, which an earlier release stored, does not do what it seems to."}

    Fleet:
      type: object
      description: It has `authorities`, or an `issuer`, an `audience` and `keys`, or both. Together they have 16 KiB at most.
      properties:
        name: {type: string, readOnly: true}
        authorities: {type: string, description: Certificates in PEM.}
        subjects: {type: array, readOnly: true, items: {type: object, properties: {subject: {type: string}, expires: {type: string, format: date-time}}}}
        nameFrom: {enum: [cn, dns, uri, email], default: cn}
        issuer: {type: string}
        audience: {type: string}
        nameClaim: {type: string, default: sub}
        keys: {type: string, description: "Public keys in PEM, the text of a JWK set, or the https address of one."}

    Revocation:
      type: object
      description: It has a `device`, or one of the last four, or both.
      required: [fleet]
      properties:
        fleet: {type: string}
        device: {type: string}
        serial: {type: string, description: "A certificate's serial number, in hexadecimal."}
        tokenId: {type: string, description: A token's `jti`.}
        issuedBefore: {type: string, format: date-time, description: Tokens issued before this. It is refused for a fleet that has certificates.}
        startsBefore: {type: string, format: date-time, description: "Certificates whose validity starts before this, and the fleet's tokens that were issued before it. It is refused for a fleet with no certificates."}

    Quotas:
      type: object
      description: Each limits one user on each node.
      properties:
        producer_byte_rate: {type: [integer, "null"], minimum: 1}
        consumer_byte_rate: {type: [integer, "null"], minimum: 1}
        request_percentage: {type: [number, "null"], exclusiveMinimum: 0}
    Features:
      type: object
      properties:
        level: {type: integer}
        availableLevel: {type: integer, description: The highest level that every node supports.}
        risingTo: {type: [integer, "null"], description: The level of a raise that is under way.}
        waitingFor: {type: array, items: {type: integer}, description: The nodes that the raise is waiting for.}
        features:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              description: {type: string}
              level: {type: integer}
              "on": {type: boolean}
    Disk:
      type: object
      properties:
        fitness: {enum: [fit, recovering, slow, full, leaving, sick]}
        pendingMillis: {type: number, description: The age of the oldest write that still waits.}
        latencyMillis: {type: number, description: "How long a sync has lately taken, or the present one has, if that is more."}
        freeBytes: {type: integer}
        storedBytes: {type: integer, description: The size of the node's replicas.}
        copiedBytes: {type: integer, description: "The part of that in replicas that a move is bringing here."}
    Traffic:
      type: object
      description: The last whole second of publishing, over both Kafka and HTTP.
      properties:
        messagesPerSecond: {type: integer}
        bytesPerSecond: {type: integer}
        failuresPerSecond: {type: integer}
        p50Millis: {type: number}
        p99Millis: {type: number}
    Event:
      type: object
      description: A burst of events of one kind on one node.
      properties:
        kind:
          enum: [elected, handed_off, handed_back, handed_over, reassigned, lost_quorum, catch_up_began, catch_up_ended,
            conflict, diverged, discarded,
            damage_found, repaired, started, disk_slow, disk_full, disk_recovered, sick, well_again,
            lost_contact]
        node: {type: integer}
        other: {type: integer, description: "The other node concerned, or -1 for several or none."}
        count: {type: integer}
        ageMillis: {type: integer}
        durationMillis: {type: integer}
    NodeStatus:
      type: object
      properties:
        node: {type: integer}
        disk: {$ref: "#/components/schemas/Disk"}
        leads: {type: integer}
        follows: {type: integer}
        leaderless: {type: integer}
        underReplicated: {type: integer}
        waiting:
          type: object
          description: Of the partitions that it leads, those that keep publishers waiting.
          properties:
            slowed: &slowed {type: integer, description: Partitions that have no majority without a slow disk.}
            stuck: &stuck {type: integer, description: Partitions that have saved nothing for five seconds of trying.}
            slowNodes: {type: array, items: {type: integer}}
            needRecovery: {type: integer, description: "Its replicas, leading or not, that know most of their voters to have another disk now."}
            awaiting: {type: integer, description: "Its replicas that cannot vote, since a restart or a pause, until they have heard awaitedNodes."}
            awaitedNodes: {type: array, items: {type: integer}}
        leadsController: {type: boolean}
        backlogByFollower: {type: object, additionalProperties: {type: integer}}
        withSpare: &withSpare {type: integer, description: Partitions in which a spare votes.}
        replicasByNode:
          type: object
          description: Of the partitions that it leads. A node that has none to count is left out.
          additionalProperties:
            type: object
            properties:
              behind: &behind {type: integer, description: "Replicas that are up, and have not been caught up for two seconds."}
              replaced: &replaced {type: integer, description: Replicas whose vote a spare has.}
              spares: &spares {type: integer, description: Spares that the node holds.}
        traffic: {$ref: "#/components/schemas/Traffic"}
        sickness: &sickness
          description: Why the node is far later than its peers. Null unless it is sick.
          enum: [stalling, losing_packets, far_away, null]
        certificate: &certificate
          type: [object, "null"]
          description: The certificate in use. Null without `--security`.
          properties:
            expiryMillis: {type: integer, description: Since 1970.}
            leftMillis: {type: integer}
            reloadRefused: {type: boolean, description: Whether the node's folder has newer files that it cannot use.}
        events: &events {type: array, items: {$ref: "#/components/schemas/Event"}}
    ClusterStatus:
      type: object
      properties:
        health: {enum: [healthy, degraded, unavailable, unknown]}
        reason: {type: string}
        askedNode: {type: integer}
        faults: {type: boolean, description: Whether the asked node was started with `--faults`.}
        archive: {type: boolean, description: Whether the cluster has one.}
        controller: {type: [integer, "null"]}
        features: {$ref: "#/components/schemas/Features"}
        partitions:
          type: object
          properties:
            total: {type: integer}
            leaderless: {type: integer}
            underReplicated: {type: integer}
            slowed: *slowed
            stuck: *stuck
            misplaced: {type: integer, description: Partitions that could be spread over the racks better than they are.}
            exposedToRackLoss: {type: integer, description: Partitions that would lose their majority with one rack.}
            withSpare: *withSpare
        exposedToNodeLoss:
          type: object
          description: The streams that have a partition with fewer than three replicas.
          properties:
            total: {type: integer}
            names: {type: array, items: {type: string}, description: The first 100.}
        room:
          type: object
          description: How much is in use. From 80%, only administrators can add streams or partitions.
          properties:
            metadataPercent: {type: integer}
            replicasPercent: {type: integer, description: Of the replicas that the nodes can run.}
        traffic: {$ref: "#/components/schemas/Traffic"}
        nodes:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              rack: {type: string}
              http: {type: string}
              release: *release
              state: *state
              up: {type: boolean}
              replicas: {type: integer}
              leads: {type: integer}
              follows: {type: integer}
              backlogEntries: {type: integer}
              behind: *behind
              replaced: *replaced
              spares: *spares
              returning: {type: boolean, description: Whether it has set-aside messages to return. It cannot be removed meanwhile.}
              disk: {oneOf: [{$ref: "#/components/schemas/Disk"}, {type: "null"}]}
              traffic: {oneOf: [{$ref: "#/components/schemas/Traffic"}, {type: "null"}]}
              certificate: *certificate
              sickness: *sickness
        events: *events
