// A site's link, under real WebSocket connections, with a TCP that is better than any real one. It has no slow start
// and no backoff, fills each segment, shares the link fairly, resends a lost segment after one round trip, and carries
// on the moment that the link is back.

import { connect } from 'node:net'
import { Duplex } from 'node:stream'

const SEGMENT_BYTES = 1400
const HEADER_BYTES = 40
/** One bare acknowledgement for every second segment. It is paid for, but never waits or holds anything up. */
const ACK_BYTES = HEADER_BYTES / 2

export const now = () => performance.timeOrigin + performance.now()

/** One direction of one connection. */
class Flow {
  waiting = []
  underWay = []
  queued = false

  /** `deliver` is given the bytes, and then null at their end. */
  constructor(lane, deliver) {
    this.lane = lane
    this.deliver = deliver
  }

  send(bytes) {
    this.waiting.push(bytes)
    if (!this.queued) this.lane.join(this)
  }

  takeSegment() {
    if (this.waiting[0] === null) return this.waiting.shift()
    let count = 0
    let size = 0
    while (size < SEGMENT_BYTES && this.waiting[count]) size += this.waiting[count++].length
    const taken = this.waiting.splice(0, count)
    const bytes = count === 1 ? taken[0] : Buffer.concat(taken)
    if (size > SEGMENT_BYTES) this.waiting.unshift(bytes.subarray(SEGMENT_BYTES))
    return bytes.subarray(0, SEGMENT_BYTES)
  }
}

/** One direction of the link. */
class Lane {
  turns = []
  arriving = new Set()
  freeAt = 0

  constructor(link, kbit) {
    this.link = link
    this.kbit = kbit
  }

  join(flow) {
    if (this.turns.length === 0) this.freeAt = Math.max(this.freeAt, now())
    flow.queued = true
    this.turns.push(flow)
    this.transmit(now())
  }

  transmit(time) {
    const { link } = this
    if (!link.up) this.freeAt = time
    while (link.up && this.turns.length > 0 && this.freeAt <= time) {
      const flow = this.turns.shift()
      const segment = flow.takeSegment()
      let tries = 1
      while (Math.random() < link.loss) tries++
      const bytes = tries * ((segment?.length ?? 0) + HEADER_BYTES)
      link.bytes += bytes + ACK_BYTES
      this.freeAt += (bytes * 8) / this.kbit
      flow.underWay.push({ at: this.freeAt + link.rttMs * (tries - 0.5), segment })
      this.arriving.add(flow)
      flow.queued = flow.waiting.length > 0
      if (flow.queued) this.turns.push(flow)
    }
  }

  advance(time) {
    this.transmit(time)
    if (!this.link.up) return
    for (const flow of this.arriving) {
      while (flow.underWay[0]?.at <= time) flow.deliver(flow.underWay.shift().segment)
      if (flow.underWay.length === 0) this.arriving.delete(flow)
    }
  }
}

export class Link {
  up = true
  bytes = 0

  constructor({ upKbit, downKbit, rttMs, loss }) {
    Object.assign(this, { rttMs, loss })
    this.lanes = [new Lane(this, upKbit), new Lane(this, downKbit)]
  }

  advance(time) {
    for (const lane of this.lanes) lane.advance(time)
  }

  /** A stream to the server. Nothing reaches that before an empty segment has gone there and back. */
  connect(port) {
    const EMPTY = Buffer.alloc(0)
    let socket = null
    let early = []
    const upward = new Flow(this.lanes[0], (segment) => {
      if (socket) return segment ? socket.write(segment) : socket.end()
      socket = connect({ host: '127.0.0.1', port, noDelay: true })
      socket.on('data', (bytes) => stream.destroyed || downward.send(bytes)).on('error', () => {})
      socket.on('close', () => downward.send(null))
      downward.send(EMPTY)
    })
    const downward = new Flow(this.lanes[1], (segment) => {
      if (!early) return stream.push(segment)
      early.forEach((bytes) => upward.send(bytes))
      early = null
    })
    const send = (bytes, done) => {
      if (early) early.push(bytes)
      else upward.send(bytes)
      done()
    }
    const stream = new Duplex({
      read() {},
      writev: (parts, done) => send(Buffer.concat(parts.map(({ chunk }) => chunk)), done),
      destroy(error, done) {
        downward.waiting.length = 0
        send(null, () => done(error))
      },
    })
    stream.isDelivered = () => socket?.writable && upward.waiting.length + upward.underWay.length === 0
    upward.send(EMPTY)
    return stream
  }
}
