// Sends to every partition at once, with a plain, an idempotent and a transactional producer, until SIGTERM.
// It prints each message that was acknowledged or committed.
//   node sender.js BROKERS TOPIC PARTITIONS
const { Kafka, logLevel, Partitioners } = require('kafkajs')

const [brokers, topic, partitions] = process.argv.slice(2)
const kinds = { plain: {}, idempotent: { idempotent: true }, transactional: { idempotent: true, transactionalId: topic } }
let stopping = false
process.on('SIGTERM', () => (stopping = true))

async function send(producer, isTransactional, messages) {
  const sender = isTransactional ? await producer.transaction() : producer
  await sender.send({ topic, messages })
  if (isTransactional) await sender.commit()
  messages.forEach(({ value }) => console.log(`sent ${value}`))
}

async function run([kind, settings]) {
  const kafka = new Kafka({ clientId: kind, brokers: brokers.split(','), logLevel: logLevel.NOTHING })
  let number = 0
  while (!stopping) {
    const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: 8 }, ...settings })
    try {
      await producer.connect()
      while (!stopping) {
        const name = `${kind}-${number++}`
        const messages = Array.from({ length: partitions }, (_, partition) => ({ partition, value: `${name}/${partition}` }))
        await send(producer, 'transactionalId' in settings, messages)
        await new Promise(resolve => setTimeout(resolve, 2))
      }
    } catch (error) {
      console.log(`failed ${kind}: ${error.message}`) // As the guide advises, the producer is made again.
    }
    await producer.disconnect()
  }
}

Promise.all(Object.entries(kinds).map(run))
