// The API's types, as docs/api.md explains them. Positions count code points, and moments are Unix seconds.

import type * as Api from "./schema";

export type * from "./schema";

export type Reach = Api.Status["reach"];
export type Snapshot = Pick<Api.Document, "text" | "version">;

/** The page always says which version its patches refer to. */
export type Edit = Api.Edit & { base: string; undo?: boolean };

/** The page watches with `runs`, and so is always told the ids of the characters. */
type Message<Type> = Omit<Extract<Api.FromPeer, { type: Type }>, "type" | "doc"> & { runs: string[] };

export type Watched = Pick<Message<"text">, "text" | "version" | "runs" | "lacks"> & { run?: string };
export type Change = Message<"change">;

export type LiveMessage =
  | ({ type: "text"; name: string; identity: string } & Watched)
  | ({ type: "change" } & Change)
  | Exclude<Api.FromPeer, { type: "text" | "change" }>;

/** The browser has a `File` of its own. */
export type { File as Attachment, Files as Attachments, TrashedFile as TrashedAttachment } from "./schema";
