"""The paging service refuses one message for good with 400, for what it holds, and takes any other.
Turbine 1 then latches a stop. That alarm must reach the pager within 30 s; this waits for 60.
With --control the pager takes the first message too."""

import asyncio
import json
import signal

from _site import CONTROL, need, run, saved, send_signal, until


async def case(site):
    posts = []

    async def pager(reader, writer):
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        body = await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        status = 400 if not CONTROL and body == (posts[0][0] if posts else body) else 200
        posts.append((body, status))
        writer.write(f"HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n".encode())
        writer.close()

    async def latch(turbine):
        pids = site.running(("turbine", turbine, 0), ("turbine", turbine, 1))
        send_signal(pids, signal.SIGSTOP)
        await asyncio.sleep(1.5)
        send_signal(pids, signal.SIGCONT)

    async def has_post():
        return posts

    async def is_paged():
        return any(
            status == 200 and any(1 in alarm["turbines"] for alarm in json.loads(body)["alarms"])
            for body, status in posts
        )

    await asyncio.start_server(pager, "127.0.0.1", 18099)
    await saved(site, 0, "/webhook", {"url": "http://127.0.0.1:18099/", "priority": "high"})
    await latch(0)
    await need(has_post, "the first message", 40)
    await latch(1)
    paged = await until(is_paged, 60)
    test = await site.call(0, "/webhook/test", {})
    print(
        [(json.loads(body)["text"], status) for body, status in posts],
        test["answer"],
        await site.get(0, "/webhook"),
    )
    return (
        not paged,
        (
            f"turbine 1's stop was {'' if paged else 'not '}sent to a pager that would take it;"
            f" {len(posts)} posts"
        ),
    )


run(case)
