// Attachments for other programs: pictures, PDFs and other files, each of which is replaced whole.

import type { Attachment, Attachments } from "../peer/types";

export type { Attachment };

/** The peer answered, and said no. `code` is one of those in the API's manual, such as "name-taken". */
export class Refused extends Error {
  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(detail);
  }
}

export interface Files {
  list(): Promise<Attachment[]>;
  /** Resolves once it is on the peer's disk, and can be repeated. Over other bytes, `replaces` must be their hash. */
  put(path: string, bytes: Blob, replaces?: string): Promise<Attachment>;
  /** Its body streams, and breaks off rather than give a wrong byte. Refused with "not-here" until the file has come. */
  get(path: string): Promise<Response>;
  /** Asks for it, also over a metered link, and does not wait for it. */
  fetch(path: string): Promise<Attachment>;
}

export function files({ url, token }: { url: string; token: string }): Files {
  async function send(method: string, path: string, body?: Blob): Promise<Response> {
    const headers = { authorization: `Bearer ${token}` };
    const response = await fetch(`${url.replace(/\/$/, "")}/v1/files${path}`, { method, headers, body });
    if (response.ok) return response;
    const { code, detail } = await response.json();
    throw new Refused(code, detail);
  }
  const ask = async <T>(...request: Parameters<typeof send>): Promise<T> => (await send(...request)).json();
  const at = (path: string) => `/${encodeURIComponent(path.normalize())}`;
  return {
    list: async () => (await ask<Attachments>("GET", "")).files,
    put: (path, bytes, replaces) => ask("PUT", `${at(path)}${replaces ? `?replaces=${replaces}` : ""}`, bytes),
    get: (path) => send("GET", at(path)),
    fetch: (path) => ask("POST", `${at(path)}/fetch`),
  };
}
