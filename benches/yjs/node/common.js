// What the server and the peers share: their first state, and their line to the driver.

import { createHash } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { monitorEventLoopDelay } from 'node:perf_hooks'
import { createInterface } from 'node:readline'
import * as Y from 'yjs'

const lines = createInterface({ input: process.stdin }).on('close', () => process.exit())[Symbol.asyncIterator]()
export const hear = async () => JSON.parse((await lines.next()).value)
export const tell = (message) => console.log(JSON.stringify(message))

/** As wide as the random 32-bit ids that Yjs picks. */
export const clientId = (peer) => 0x9000_0000 + peer * 7919

/** A document with its first text. It comes out the same in every process. */
export function firstCopy(number) {
  const doc = new Y.Doc()
  doc.clientID = 1
  doc.getText().insert(0, readFileSync(`${process.argv[2]}/${number}`, 'utf8'))
  return doc
}

export const textHash = (doc) => createHash('sha256').update(doc.getText().toString()).digest('base64')

const lag = monitorEventLoopDelay()
let cpuBefore

export function beginMeasuring() {
  lag.enable()
  cpuBefore = process.cpuUsage()
}

/** How hard this process has worked since then, and what it holds. */
export function strain() {
  const { user, system } = process.cpuUsage(cpuBefore)
  const peakKib = readFileSync('/proc/self/status', 'utf8').match(/VmHWM:\s*(\d+)/)[1]
  global.gc()
  return {
    cpu_seconds: (user + system) / 1e6,
    late_p99: lag.percentile(99) / 1e9,
    peak_resident_bytes: peakKib * 1024,
    heap_bytes: process.memoryUsage().heapUsed,
  }
}
