// The tab that the page runs in.

import { openSocket } from "../peer/api";
import { repeat } from "../peer/polling";
import { noteSaved, status } from "../peer/status";
import { browserLocks } from "./locks";
import { Tab } from "./tab";

export const thisTab = new Tab({
  store: localStorage,
  locks: browserLocks(),
  openSocket,
  now: () => Date.now(),
  peerKey: () => status.peek()?.key,
  noteSaved,
});

export function lookAfterTyping(): void {
  repeat(() => thisTab.adoptDrafts(), 500);
  addEventListener("storage", () => thisTab.refresh());
  addEventListener("beforeunload", (event) => thisTab.isAllStored || event.preventDefault());
}
