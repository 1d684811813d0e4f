// Hocuspocus, with every document already in memory, and no disk.

import { Server } from '@hocuspocus/server'
import * as Y from 'yjs'
import { beginMeasuring, clientId, firstCopy, hear, strain, tell, textHash } from './common.js'

const { address, documents, batchMs } = await hear()
const server = new Server({
  address,
  port: 0,
  quiet: true,
  flushDelay: batchMs,
  maxPendingDocuments: Infinity,
  maxUnauthenticatedQueueMessages: Infinity,
  onLoadDocument: async ({ documentName }) => (isNaN(documentName) ? undefined : firstCopy(documentName)),
})
const hocuspocus = await server.listen()
const keepLoaded = async (_, number) => (await hocuspocus.openDirectConnection(String(number))).document
const docs = await Promise.all(Array.from({ length: documents }, keepLoaded))
beginMeasuring()
tell(server.address.port)

const typed = await hear()
const lacks = ([author, doc, characters]) => Y.getState(docs[doc].store, clientId(author)) !== characters
tell({ strain: strain(), texts: docs.map(textHash), lacking: typed.filter(lacks).length })
