// Calls sendBatch for two topics, and takes until the gateway has changed to connect to the first.
// It prints that gateway's port, then that the other has answered, and then the topics that were saved.
//   node split.js BROKER FIRST_TOPIC SECOND_TOPIC
const net = require('net')
const { setTimeout: sleep } = require('timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [broker, ...topics] = process.argv.slice(2)
const messages = [{ value: 'scan' }]

async function attempt(clientId) {
  let isHeld = false
  let onHeld
  const held = new Promise(resolve => (onHeld = resolve))
  const socketFactory = ({ host, port, onConnect }) => {
    const holds = !isHeld && !broker.endsWith(`:${port}`)
    isHeld ||= holds
    return net.connect({ host, port }, holds ? () => onHeld({ port, onConnect }) : onConnect)
  }
  const settings = { brokers: [broker], connectionTimeout: 600_000, logLevel: logLevel.NOTHING }
  const producer = new Kafka({ ...settings, clientId, socketFactory }).producer()
  await producer.connect()
  const sent = producer.sendBatch({ topicMessages: topics.map(topic => ({ topic, messages })) })
  const { port, onConnect } = await Promise.race([held, sent])
  if (!port) return producer.disconnect() // The first node was its gateway.

  console.log(`connecting ${port}`)
  // A new topic makes it refresh its metadata. A send gets through once that names another gateway.
  const save = topic => Promise.race([producer.send({ topic, messages }).catch(() => false), sleep(3000)])
  for (let other = 0; !(await save(`${topics[0]}-${other}`)); other++);
  producer.on(producer.events.REQUEST, ({ payload }) => {
    if (payload.apiName === 'Produce') console.log('answered')
  })
  onConnect()
  console.log(`saved ${await sent.then(all => all.map(each => each.topicName).sort(), () => 'nothing')}`)
  process.exit(0)
}

;(async () => {
  for (let client = 0; ; client++) await attempt(`client-${client}`)
})()
