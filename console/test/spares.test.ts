// A spare takes a stalled host's places, and an engineer hands them back.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import { button, panel } from "./browser";
import { array, deskOf, useControlRoom } from "./control_room";

const host = (page: Page, name: string) => page.getByRole("gridcell", { name });

describe("spares", () => {
  useControlRoom("--spares", "1", "--spare-after-s", "1");

  it("shows a takeover, and hands the places back once their host is there again", async () => {
    const page = await deskOf("erin", "cluster/1");
    await host(page, "Host 6: up, idle spare").waitFor();
    assert.equal(await button(page, "Hand back").count(), 0);

    array.signal("STOP", "seat . host 1( |$)");
    await host(page, "Host 6: up, stands in for host 1, 3 of 3 replicas whole").waitFor();
    await panel(page, "Host 1").getByText("Replaced by host 6").waitFor();
    await host(page, "Host 1: lost").waitFor();
    await button(page, "Hand back").click();
    await button(page, "Confirm").click();
    await page.getByText("its unit does not hear host 1").waitFor();

    array.signal("CONT", "seat . host 1( |$)");
    await host(page, "Host 1: up, replaced by host 6").waitFor();
    await button(page, "Hand back").click();
    await button(page, "Confirm").click();
    await page.getByText("Host 1 has its places back").waitFor();
    await host(page, "Host 1: up, 3 of 3 replicas whole").waitFor();
    await host(page, "Host 6: up, idle spare").waitFor();
  });
});
