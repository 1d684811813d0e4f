// One user, with one WebSocket. A document is synced while it is open or being edited. Otherwise its last state is kept,
// as a browser's storage would keep it, so no edit ever waits for the network.

import { setTimeout as sleep } from 'node:timers/promises'
import { HocuspocusProvider, HocuspocusProviderWebsocket } from '@hocuspocus/provider'
import WebSocket from 'ws'
import * as Y from 'yjs'
import { beginMeasuring, clientId, firstCopy, hear, strain, tell, textHash } from './common.js'

const LINGER_MS = 2000
const REDIAL_MS = 1000
/** Or the kernel would try a link that is down less and less often. */
const HANDSHAKE_MS = 8000

const { peer, url, localAddress, open, cues, start, end } = await hear()
const now = () => performance.timeOrigin + performance.now() - start
const [copies, stored, shown] = [new Map(), new Map(), []]

const websocketProvider = new HocuspocusProviderWebsocket({
  url,
  maxDelay: REDIAL_MS,
  WebSocketPolyfill: class extends WebSocket {
    constructor(url) {
      super(url, { localAddress })
      const giveUp = setTimeout(() => this.terminate(), HANDSHAKE_MS)
      this.on('error', () => {}).on('open', () => clearTimeout(giveUp))
    }
  },
})
// Presence is off in the documents. In this room of its own, it keeps the connection alive.
new HocuspocusProvider({ websocketProvider, name: `peer ${peer}` }).attach()

class Copy {
  open = false
  usedAt = now()
  watches = []
  /** For each run of edits, where its cursor is. */
  cursors = new Map()

  constructor(number) {
    this.doc = firstCopy(number)
    this.text = this.doc.getText()
    this.firstState = Y.encodeStateVector(this.doc)
    if (stored.has(number)) Y.applyUpdate(this.doc, stored.get(number))
    this.doc.clientID = clientId(peer)
    this.doc.on('afterTransaction', () => this.check())
    this.provider = new HocuspocusProvider({ websocketProvider, name: String(number), document: this.doc, awareness: null })
    // If it was put away a moment ago, the server's answer to that closes it again.
    this.provider.on('close', () => setTimeout(() => this.provider.authenticate()))
    this.provider.attach()
  }

  check() {
    this.watches = this.watches.filter(({ pair, author, clock }) => {
      const isShown = Y.getState(this.doc.store, clientId(author)) >= clock
      if (isShown) shown.push([pair, now()])
      return !isShown
    })
  }

  edit({ run, position, deleted, text, append }) {
    this.usedAt = now()
    if (append) return this.text.insert(this.text.length, text)
    const cursor = deleted > 1 ? null : this.cursors.get(run)
    const length = this.text.length
    const at = cursor
      ? Math.max(0, Y.createAbsolutePositionFromRelativePosition(cursor, this.doc).index - deleted)
      : Math.min(position, length)
    if (deleted > 0) this.text.delete(at, Math.min(deleted, length - at))
    else this.text.insert(at, text)
    this.cursors.set(run, Y.createRelativePositionFromTypeIndex(this.text, at + text.length, -1))
  }

  isDone() {
    const isUsed = this.open || this.watches.length > 0 || now() < this.usedAt + LINGER_MS
    return !isUsed && this.provider.synced && !this.provider.hasUnsyncedChanges
  }
}

const copyOf = (number) => copies.get(number) ?? copies.set(number, new Copy(number)).get(number)

function follow(cue) {
  if (cue.do === 'running') return cue.running ? websocketProvider.connect() : websocketProvider.disconnect()
  const copy = copyOf(cue.doc)
  if (cue.do === 'open') copy.open = cue.open
  if (cue.do === 'edit') copy.edit(cue)
  if (cue.do === 'watch') {
    copy.watches.push(cue)
    copy.check()
  }
}

function putAwayWhatIsDone() {
  for (const [number, copy] of copies) {
    if (!copy.isDone()) continue
    stored.set(number, Y.encodeStateAsUpdate(copy.doc, copy.firstState))
    copy.provider.destroy()
    copy.doc.destroy()
    copies.delete(number)
  }
}

for (const number of open) copyOf(number).open = true
setInterval(putAwayWhatIsDone, 500)
await sleep(-now())
const wasReady = [...copies.values()].every((copy) => copy.provider.synced)
beginMeasuring()
for (const [at, cue] of cues) {
  if (at > now()) await sleep(at - now())
  follow(cue)
}
await sleep(end - now())
tell({ wasReady, shown, strain: strain(), texts: [...copies].map(([number, copy]) => [number, textHash(copy.doc)]) })
