// The turbines chosen on the Array page. Other pages choose them too, or act on them.
import { signal } from "@preact/signals";
import { turbineCount } from "../api/live";
import { upTo } from "../up_to";

export const selection = signal<ReadonlySet<number>>(new Set());

export const selectAll = () => (selection.value = new Set(upTo(turbineCount.value)));
