// Undo takes back the user's own edits. The history holds positions and text, so cleanup cannot take away anything
// that it needs. It keeps to the user's characters because every change from the peer is exact, and never a diff.

import { history } from "@codemirror/commands";
import { type ChangeSet, Transaction, type TransactionSpec } from "@codemirror/state";

export const ownHistory = history({ minDepth: 1000 });

export function fromPeer(changes: ChangeSet): TransactionSpec {
  return { changes, annotations: [Transaction.remote.of(true), Transaction.addToHistory.of(false)], filter: false };
}
