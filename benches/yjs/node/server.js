// The stock server, with every document already in memory, and no disk.

import { getYDoc, setupWSConnection } from '@y/websocket-server/utils'
import { WebSocketServer } from 'ws'
import * as Y from 'yjs'
import { firstUpdates, hear, strain, tell, textHash } from './common.js'

const docs = firstUpdates(process.argv[2]).map((update, number) => {
  const doc = getYDoc(String(number))
  Y.applyUpdate(doc, update)
  return doc
})

const server = new WebSocketServer({ host: '127.0.0.1', port: 0, backlog: 4096 }, () => tell(server.address().port))
server.on('connection', (socket, request) => setupWSConnection(socket.on('error', () => {}), request))

await hear()
const measured = strain()
const live = docs.reduce((sum, doc) => sum + doc.getText().length, 0)
tell({ texts: docs.map(textHash), strain: { ...measured, live_bytes: live } })
