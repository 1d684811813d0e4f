// The tab that the page runs in.

import { failure } from "../failure";
import { openSocket } from "../peer/api";
import { repeat } from "../peer/polling";
import { noteSaved, status } from "../peer/status";
import { browserStore } from "../storage";
import { DurableStore } from "./durable-store";
import { browserLocks } from "./locks";
import { Tab } from "./tab";

const store = new DurableStore(browserStore());

export const isStorageFragile = store.isFailing;

export const thisTab = new Tab({
  store,
  locks: browserLocks(),
  openSocket,
  now: () => Date.now(),
  peerKey: () => status.peek()?.key,
  person: () => status.peek()?.person,
  noteSaved,
});

/** Nothing may be typed until this is over. */
export async function lookAfterTyping(): Promise<void> {
  await store.recover();
  thisTab.refresh();
  repeat(() => thisTab.adoptDrafts(), 500);
  addEventListener("storage", () => thisTab.refresh());
  addEventListener("beforeunload", (event) => (thisTab.isAllStored && !failure.peek()) || event.preventDefault());
}
