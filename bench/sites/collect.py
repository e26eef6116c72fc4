#!/usr/bin/env python3
"""Tells each start hook that connects which night it is, and saves each line that it sends.

  collect.py HOST/PORT    in the folder that holds the file `tonight` and the folder `reports`
"""
import asyncio
import sys
import uuid
from pathlib import Path

LINE_BYTES_MAX = 1 << 24


async def hear(reader, writer):
    writer.write(Path("tonight").read_bytes())
    async for line in reader:
        Path("report").write_bytes(line)
        Path("report").rename(f"reports/{uuid.uuid4()}")
    writer.close()


async def main():
    host, port = sys.argv[1].split("/")
    server = await asyncio.start_server(hear, host, port, backlog=4096, limit=LINE_BYTES_MAX)
    await server.serve_forever()


asyncio.run(main())
