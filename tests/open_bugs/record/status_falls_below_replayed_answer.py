"""A keyed order is repeated at the other gateway, which answers `saved` with its revision. That
gateway's status must then show no lower revision. The control repeats it at the same gateway."""
import asyncio
from _site import CONTROL, results, run, saved


async def case(site):
    wrong, second = [], 0 if CONTROL else 1
    for turn in range(20):
        body = {"turbines": [0], "power_limit_w": 300_000 + turn}
        # For a moment, well within the 40 cycles for which its data counts as current,
        # gateway 1 gets no reports.
        with site.cut(site.udp(site.hosts, [("gateway", 1)])):
            await saved(site, 0, "/setpoints", body, key=f"order-{turn}")
            await asyncio.sleep(0.02)
            repeat = asyncio.create_task(site.call(second, "/setpoints", body, key=f"order-{turn}"))
            await asyncio.wait([repeat], timeout=0.1)
            row = await site.row(0, second) if repeat.done() else None
        [one] = results(await repeat)
        row = row or await site.row(0, second)
        if (
            one["outcome"] == "saved"
            and row.get("generation") == one["generation"]
            and row["revision"] < one["revision"]
        ):
            wrong.append(
                f"acknowledged revision {one['revision']} ({body['power_limit_w']} W), then showed "
                f"{row['revision']} ({row['power_limit_w']} W)"
            )
        await asyncio.sleep(0.25)
    return (
        wrong,
        f"{len(wrong)} of 20 reads were below what that gateway had acknowledged"
        + "".join(": " + w for w in wrong[:1]),
    )


run(case)
