// The turbines chosen on the Array page. Other pages choose them too, or act on them.
import { signal } from "@preact/signals";
import { isInService, turbineCount } from "../api/live";
import { upTo } from "../up_to";

export const selection = signal<ReadonlySet<number>>(new Set());

export const select = (ids: Iterable<number>) =>
  (selection.value = new Set([...ids].filter(isInService)));

export const selectAll = () => select(upTo(turbineCount.value));
