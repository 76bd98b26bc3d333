#!/usr/bin/env python3
"""An engineer wants to revoke a token, and gives the token itself in place of its id. That is refused. No viewer may then find the token in the
audit trail. With --control she gives an id that does not exist."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    secret, viewer = [(await site.saved(0, "/tokens", {"name": role, "role": role}))["answer"]["token"] for role in ("engineer", "viewer")]
    refusal = await site.call(0, "/tokens/" + ("0123456789abcdef" if IS_CONTROL else secret), method="DELETE")
    await asyncio.sleep(1)
    subject = (await site.call(1, "/audit?outcome=refused", token=viewer))["answer"]["entries"][0]["subject"]
    role = (await site.call(1, "/session", token=subject.rpartition("/")[2]))["answer"].get("role")
    return secret in subject, f"the call got {refusal['status']}. What a viewer reads in its entry, used as a token, has the role {role}"


run(main)
