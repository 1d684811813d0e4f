// Some of the sites, with their links and their users.

import { setTimeout as sleep } from 'node:timers/promises'
import { firstUpdates, hear, readJson, strain, tell, textHash } from './common.js'
import { Link, now } from './link.js'
import { Peer } from './peer.js'

const TICK_MS = 4
const LONGEST_SETUP_MS = 300_000

// Every provider listens for the exit.
process.setMaxListeners(0)

const world = { ...(await hear()), first: firstUpdates(process.argv[2]), shown: [], start: Infinity }
const sites = readJson(process.argv[3]).map((site) => ({ link: new Link(site), cues: site.cues.reverse() }))
const peers = new Map()
const copies = () => [...peers.values()].flatMap((peer) => [...peer.copies])

function advance(elapsed) {
  for (const { link, cues } of sites) {
    while (cues.at(-1)?.[0] <= elapsed) {
      const [, cue] = cues.pop()
      if (cue.do === 'link') link.up = cue.up
      else if (peers.has(cue.peer)) peers.get(cue.peer).follow(cue)
      else peers.set(cue.peer, new Peer(cue.peer, link, world)).get(cue.peer).follow(cue)
    }
    link.advance(now())
  }
}

setInterval(() => advance(Math.max(now() - world.start, -Number.MAX_VALUE)), TICK_MS)
setInterval(() => peers.forEach((peer) => peer.putAwayWhatIsDone()), 500)

const giveUp = now() + LONGEST_SETUP_MS
do await sleep(500)
while (copies().some(([, copy]) => !copy.provider.synced) && now() < giveUp)
tell('ready')

const { start, end } = await hear()
world.start = start
sites.forEach(({ link }) => (link.bytes = 0))
await sleep(start + end - now())

tell({
  shown: world.shown,
  bytes: sites.reduce((sum, { link }) => sum + link.bytes, 0),
  strain: { ...strain(), peers: peers.size },
  texts: copies().map(([number, copy]) => [number, textHash(copy.doc)]),
})
