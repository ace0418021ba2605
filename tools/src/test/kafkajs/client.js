// The kafkajs side of StockClientsIT. It prints what kcat would, so that one reader serves both.
//   node client.js BROKERS TOPIC         publishes each line of its input, keyed by itself
//   node client.js BROKERS TOPIC GROUP   consumes until SIGTERM
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const { readFileSync } = require('fs')

const [brokers, topic, groupId] = process.argv.slice(2)
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.WARN })

async function produce() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  const lines = readFileSync(0, 'utf8').trim().split('\n')
  await producer.connect()
  await producer.send({ topic, messages: lines.map(line => ({ key: line, value: line })) })
  await producer.disconnect()
}

async function consume() {
  // kafkajs looks for a new coordinator only once it has used up its retries on the dead one. It
  // then joins as a new member, and the group waits out the old one's session. Both are short here.
  const timing = { retry: { retries: 3 }, sessionTimeout: 6000, heartbeatInterval: 200 }
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 200, ...timing })
  consumer.on(consumer.events.GROUP_JOIN, ({ payload }) => {
    const partitions = payload.memberAssignment[topic] || []
    console.log(`assigned: ${partitions.map(index => `${topic} [${index}]`).join(', ')}`)
  })
  process.on('SIGTERM', () => consumer.disconnect().then(() => process.exit(0)))
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`read ${message.value}`) })
}

groupId ? consume() : produce()
