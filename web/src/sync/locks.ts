// Locks that a tab holds until it closes or crashes, by which other tabs know that it lives.

export interface Locks {
  /** They never take a living tab for dead. */
  readonly areSure?: boolean;
  /** For a name that nobody else can have. */
  hold(name: string): void;
  /** False if another tab holds it, as one that was taken for dead may again. */
  tryHold(name: string): Promise<boolean>;
}

/** How long a living tab may take to answer. If it takes longer, two tabs have one draft: see `Tab.heed`. */
const ANSWER_MS = 3000;

const forever = () => new Promise<never>(() => {});

/** A browser that stores nothing refuses locks too. It has no drafts to guard. */
class WebLocks implements Locks {
  readonly areSure = true;
  private readonly taken = new Set<string>();

  hold(name: string): void {
    navigator.locks.request(name, forever).catch(() => {});
  }

  async tryHold(name: string): Promise<boolean> {
    if (this.taken.has(name)) return true;
    const isHeld = await new Promise<boolean>((resolve) => {
      void navigator.locks.request(name, { ifAvailable: true }, (lock) => (resolve(!!lock), lock && forever()));
    });
    if (isHeld) this.taken.add(name);
    return isHeld;
  }
}

/** Asks the other tabs. A heartbeat would not do: browsers slow the timers of hidden tabs, but not their messages. */
class PolledLocks implements Locks {
  private readonly channel = new BroadcastChannel("driftline.locks");
  private readonly held = new Set<string>();
  private readonly wanted = new Set<string>();

  constructor() {
    this.channel.onmessage = ({ data: { wants, has } }: MessageEvent<{ wants: string; has: string }>) => {
      this.wanted.delete(has);
      if (this.held.has(wants) || this.wanted.has(wants)) this.channel.postMessage({ has: wants });
    };
  }

  hold(name: string): void {
    this.held.add(name);
  }

  async tryHold(name: string): Promise<boolean> {
    this.wanted.add(name);
    this.channel.postMessage({ wants: name });
    // Two tabs that ask at once both give way. They should not meet again the next time.
    await new Promise((resolve) => setTimeout(resolve, ANSWER_MS + Math.random() * 500));
    if (this.wanted.delete(name)) this.hold(name);
    else this.held.delete(name);
    return this.held.has(name);
  }
}

/** Browsers have no locks of their own on plain HTTP, other than on loopback. */
export function browserLocks(): Locks {
  return navigator.locks ? new WebLocks() : new PolledLocks();
}
