// The order of the list of documents, which the browser remembers.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Listed } from "../peer/types";
import { browserStore, Shelf } from "../storage";
import { compareNames } from "./folders";

type Compare = (a: Listed, b: Listed) => number;

const byName: Compare = (a, b) => compareNames(a.name, b.name);
/** The documents of one import differ by seconds, in an order that means nothing. */
const minute = ({ changed }: Listed) => Math.floor(changed / 60);
const latestFirst: Compare = (a, b) => minute(b) - minute(a) || byName(a, b);

const ORDERS = { "Latest first": latestFirst, "A to Z": byName };
type Order = keyof typeof ORDERS;

const remembered = new Shelf<Order>(browserStore(), "driftline.list.");

export function useOrder(): { compare: Compare; chooser: ComponentChildren } {
  const [chosen, choose] = useState(() => remembered.get("order") ?? "Latest first");
  const chooser = (
    <div class="orders" role="group" aria-label="Order">
      {(Object.keys(ORDERS) as Order[]).map((order) => (
        <button
          class="quiet"
          aria-pressed={order === chosen}
          onClick={() => (choose(order), remembered.put("order", order))}
        >
          {order}
        </button>
      ))}
    </div>
  );
  return { compare: ORDERS[chosen], chooser };
}
