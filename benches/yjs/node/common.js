// What the server and the workers share: their first state, and their line to the driver.

import { createHash } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { monitorEventLoopDelay } from 'node:perf_hooks'
import { createInterface } from 'node:readline'
import * as Y from 'yjs'

export const readJson = (path) => JSON.parse(readFileSync(path, 'utf8'))

const lines = createInterface({ input: process.stdin }).on('close', () => process.exit())[Symbol.asyncIterator]()
export const hear = async () => JSON.parse((await lines.next()).value)
export const tell = (message) => console.log(JSON.stringify(message))

/** Each document's first update. They come out the same in every process. */
export function firstUpdates(path) {
  return readJson(path).map((text) => {
    const doc = new Y.Doc()
    doc.clientID = 1
    doc.getText().insert(0, text)
    return Y.encodeStateAsUpdate(doc)
  })
}

export const textHash = (doc) => createHash('sha256').update(doc.getText().toString()).digest('base64')

const lag = monitorEventLoopDelay()
lag.enable()

/** How hard this process worked, and what it holds. */
export function strain() {
  const { userCPUTime, systemCPUTime, maxRSS } = process.resourceUsage()
  const late = { late_p99_ms: Math.round(lag.percentile(99) / 1e6), late_max_ms: Math.round(lag.max / 1e6) }
  global.gc()
  return {
    cores: +((userCPUTime + systemCPUTime) / 1e6 / process.uptime()).toFixed(2),
    ...late,
    peak_resident_bytes: maxRSS * 1024,
    heap_bytes: process.memoryUsage().heapUsed,
  }
}
