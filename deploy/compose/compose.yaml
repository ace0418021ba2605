# Three nodes on one machine, for trying Keelson and for tests. Nobody signs in, so the ports are
# published on loopback only. See docs/containers.md.
#
#     docker load -i "$(bin/image)"
#     docker compose -f deploy/compose/compose.yaml up --detach
#     keelson init    # only the first time

x-node: &node
  image: keelson
  # There is no published image, so one of this name in a registry would be somebody else's.
  pull_policy: never
  restart: unless-stopped
  # On SIGTERM a node hands off its partitions. That takes 23 s at most.
  stop_grace_period: 30s
  # The node sizes its heap and buffers to this.
  mem_limit: 1280m
  memswap_limit: 1280m
  ulimits:
    nofile: 262144
    memlock: -1
  # For a bucket: KEELSON_ARCHIVE, and the AWS_* variables that reach it.
  env_file: [{path: archive.env, required: false}]
  read_only: true
  # Native libraries are unpacked here.
  tmpfs: ["/tmp:exec"]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  healthcheck:
    test:
      - CMD
      - bash
      - -c
      - exec 3<>/dev/tcp/127.0.0.1/8080 && printf 'GET /readyz HTTP/1.1\r\nHost:localhost\r\n\r\n' >&3 && head -n 1 <&3 | grep -q ' 200 '
    interval: 2s
    timeout: 2s
    start_period: 60s

x-settings: &settings
  KEELSON_SEEDS: keelson-1:7100,keelson-2:7100,keelson-3:7100
  KEELSON_INSECURE: "true"
  KEELSON_MQTT_LISTEN: 0.0.0.0:1883

# Kafka clients on this machine are sent to the published ports. For clients in other containers,
# take out KEELSON_ADVERTISE_KAFKA and KEELSON_ADVERTISE_HTTP.
services:
  keelson-1:
    <<: *node
    environment:
      <<: *settings
      KEELSON_ID: "1"
      KEELSON_ADVERTISE: keelson-1
      KEELSON_ADVERTISE_KAFKA: 127.0.0.1:9092
      KEELSON_ADVERTISE_HTTP: 127.0.0.1:8080
    ports: ["127.0.0.1:9092:9092", "127.0.0.1:8080:8080", "127.0.0.1:1883:1883"]
    volumes: ["data-1:/var/lib/keelson"]
  keelson-2:
    <<: *node
    environment:
      <<: *settings
      KEELSON_ID: "2"
      KEELSON_ADVERTISE: keelson-2
      KEELSON_ADVERTISE_KAFKA: 127.0.0.1:9093
      KEELSON_ADVERTISE_HTTP: 127.0.0.1:8081
    ports: ["127.0.0.1:9093:9092", "127.0.0.1:8081:8080", "127.0.0.1:1884:1883"]
    volumes: ["data-2:/var/lib/keelson"]
  keelson-3:
    <<: *node
    environment:
      <<: *settings
      KEELSON_ID: "3"
      KEELSON_ADVERTISE: keelson-3
      KEELSON_ADVERTISE_KAFKA: 127.0.0.1:9094
      KEELSON_ADVERTISE_HTTP: 127.0.0.1:8082
    ports: ["127.0.0.1:9094:9092", "127.0.0.1:8082:8080", "127.0.0.1:1885:1883"]
    volumes: ["data-3:/var/lib/keelson"]

volumes:
  data-1:
  data-2:
  data-3:
