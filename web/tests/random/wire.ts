// A real WebSocket to a real peer, on a wire that is slow and can be cut with messages still on it.

import { setTimeout as sleep } from "node:timers/promises";
import type { LiveMessage } from "../../src/peer/types";
import type { Chance } from "../support/chance";
import type { Peer } from "../support/fleet";

export function dial({ url, token }: Peer): WebSocket {
  return new WebSocket(`${url.replace(/^http/, "ws")}/v1/live`, ["driftline", `bearer.${token}`]);
}

export class Wire {
  onopen: (() => void) | null = null;
  onmessage: ((event: { data: string }) => void) | null = null;
  onclose: (() => void) | null = null;

  private readonly socket: WebSocket;
  private readonly mostDelayMs: number;
  private inward = Promise.resolve();
  private outward = Promise.resolve();
  private isCut = false;

  /** `overhear` gets each message just before the page does. */
  constructor(
    peer: Peer,
    private readonly chance: Chance,
    overhear: (message: LiveMessage) => void,
  ) {
    this.mostDelayMs = chance.pick([0, 20, 200]);
    this.socket = dial(peer);
    this.socket.onopen = () => this.deliver(() => this.onopen?.());
    this.socket.onmessage = ({ data }) => this.deliver(() => (overhear(JSON.parse(data)), this.onmessage?.({ data })));
    this.socket.onerror = this.socket.onclose = () => this.deliver(() => this.cut());
  }

  send(data: string): void {
    this.outward = this.later(this.outward, () => this.socket.readyState === WebSocket.OPEN && this.socket.send(data));
  }

  /** What the page has sent may be lost, or may yet reach the peer, even after the page's next socket has. */
  close(): void {
    this.isCut = true;
    void (this.chance.below(2) === 0 ? Promise.resolve() : this.outward).then(() => this.socket.close());
  }

  cut(): void {
    if (this.isCut) return;
    this.close();
    queueMicrotask(() => this.onclose?.());
  }

  private deliver(action: () => void): void {
    this.inward = this.later(this.inward, () => this.isCut || action());
  }

  private later(queue: Promise<void>, action: () => unknown): Promise<void> {
    const delay = sleep(this.chance.below(this.mostDelayMs + 1));
    return Promise.all([queue, delay]).then(() => void action());
  }
}
