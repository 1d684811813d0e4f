// One user. A document is connected while it is open or being edited. Otherwise its last state is kept, as a browser's
// storage would keep it, so no edit ever waits for the network.

import WebSocket from 'ws'
import { WebsocketProvider } from 'y-websocket'
import * as Y from 'yjs'
import { now } from './link.js'

/** As wide as the random 32-bit ids that Yjs picks. */
const clientId = (peer) => 0x9000_0000 + peer * 7919
const LINGER_MS = 2000

class Copy {
  open = false
  usedAt = now()
  watches = []
  /** For each run of edits, where its cursor is. */
  cursors = new Map()

  constructor(peer, number) {
    const { port, presence, first, shown } = peer.world
    this.doc = new Y.Doc()
    this.text = this.doc.getText()
    Y.applyUpdate(this.doc, first[number])
    this.firstState = Y.encodeStateVector(this.doc)
    if (peer.stored.has(number)) Y.applyUpdate(this.doc, peer.stored.get(number))
    this.doc.clientID = clientId(peer.number)

    const createConnection = () => (this.stream = peer.link.connect(port))
    this.provider = new WebsocketProvider(`ws://127.0.0.1:${port}`, String(number), this.doc, {
      connect: peer.running,
      disableBc: true,
      WebSocketPolyfill: class extends WebSocket {
        constructor(url) {
          super(url, { createConnection })
        }
      },
    })
    if (!presence) {
      this.provider.awareness.setLocalState(null)
      // With no presence to echo, it would take 30 quiet seconds for a dead connection.
      clearInterval(this.provider._checkInterval)
    }

    this.check = () => {
      if (this.watches.length === 0) return
      this.watches = this.watches.filter(({ pair, author, clock }) => {
        const isShown = Y.getState(this.doc.store, clientId(author)) >= clock
        if (isShown) shown.push([pair, now() - peer.world.start])
        return !isShown
      })
    }
    this.doc.on('afterTransaction', this.check)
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
    return !isUsed && this.provider.synced && this.stream.isDelivered()
  }
}

export class Peer {
  running = true
  copies = new Map()
  stored = new Map()

  constructor(number, link, world) {
    Object.assign(this, { number, link, world })
  }

  copy(number) {
    if (!this.copies.has(number)) this.copies.set(number, new Copy(this, number))
    return this.copies.get(number)
  }

  follow(cue) {
    if (cue.do === 'running') {
      this.running = cue.running
      for (const { provider } of this.copies.values()) cue.running ? provider.connect() : provider.disconnect()
      return
    }
    const copy = this.copy(cue.doc)
    if (cue.do === 'open') copy.open = cue.open
    if (cue.do === 'edit') copy.edit(cue)
    if (cue.do === 'watch') {
      copy.watches.push(cue)
      copy.check()
    }
  }

  putAwayWhatIsDone() {
    for (const [number, copy] of this.copies) {
      if (!copy.isDone()) continue
      this.stored.set(number, Y.encodeStateAsUpdate(copy.doc, copy.firstState))
      copy.provider.destroy()
      copy.doc.destroy()
      this.copies.delete(number)
    }
  }
}
