#!/usr/bin/env python3
"""At 50% packet loss, running nodes are treated as failed and writes fail.

Five nodes with the round trips of five regions and default settings take 3,000 small writes per second. The fault rule `losses_ppm`
then drops 50% of the packets between the regions for 45 s. `--control` omits the loss. WRITES_PER_S overrides the rate.
Exit status: 10 if at least 4 epochs replace a node as failed, 0 if not, 2 on a harness error. It needs grpcio and the epochkv package.
"""

import asyncio
import collections
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import grpc
from epochkv.v1 import epochkv_pb2 as pb

BINARY, BASE_PORT = os.environ["EPOCHKV_BINARY"], int(os.environ["BASE_PORT"])
REGIONS = ["virginia", "frankfurt", "singapore", "saopaulo", "sydney"]
ROUND_TRIPS_MS = [
    [0, 90, 220, 115, 200],
    [90, 0, 160, 205, 280],
    [220, 160, 0, 325, 92],
    [115, 205, 325, 0, 310],
    [200, 280, 92, 310, 0],
]
LOSS_PPM, WRITES_PER_S, DURATION_S = (
    0 if "--control" in sys.argv else 500_000,
    int(os.environ.get("WRITES_PER_S", 3000)),
    45,
)
BUG_STATUS = 10
processes, outcomes = [], collections.Counter()


def get_port(index, offset=0):
    return BASE_PORT + 4 * index + offset


async def run_cli(*arguments, is_required=True):
    endpoints = ",".join(f"127.0.0.1:{get_port(index)}" for index in range(5))
    process = await asyncio.create_subprocess_exec(
        BINARY, "--endpoints", endpoints, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    output, errors = await process.communicate()
    assert process.returncode == 0 or not is_required, (
        f"{arguments[:3]} exited with {process.returncode}: {output} {errors}"
    )
    return process.returncode, output.decode()


def start_node(directory, index):
    seeds = ", ".join(f'{{ id = {other + 1}, address = "127.0.0.1:{get_port(other, 3)}" }}' for other in range(5))
    delays = ", ".join(f"{region} = {ROUND_TRIPS_MS[index][other] * 500}" for other, region in enumerate(REGIONS))
    lines = [
        'cluster_name = "repro"',
        f"id = {index + 1}",
        f'region = "{REGIONS[index]}"',
        f"seeds = [{seeds}]",
        f"fault_injection.delays_us = {{ {delays} }}",
        f'data_directory = "data-{index}"',
        f'marker_directory = "marker-{index}"',
    ]
    lines += [
        f'listen.{name} = "127.0.0.1:{get_port(index, offset)}"'
        for offset, name in enumerate(("grpc", "resp", "http", "peer"))
    ]
    (directory / f"{index}.toml").write_text("\n".join(lines))
    processes.append(
        subprocess.Popen(
            [BINARY, "node", "--config", directory / f"{index}.toml"], stderr=open(directory / f"{index}.log", "w")
        )
    )


async def send_writes(index, channel):
    """Sends this node's share of WRITES_PER_S on one Execute stream, and counts the outcomes."""
    call = channel.stream_stream("/epochkv.v1.KeyValue/Execute")()

    async def read_responses():
        while (data := await call.read()) is not grpc.aio.EOF:
            outcomes.update(response.WhichOneof("outcome") for response in pb.ResponseBatch.FromString(data).responses)

    reader, start, sent_count = asyncio.create_task(read_responses()), time.monotonic(), 0
    while not reader.done():
        await asyncio.sleep(0.02)
        tags = range(sent_count, int((time.monotonic() - start) * WRITES_PER_S / 5))
        sent_count += len(tags)
        requests = [
            pb.Request(tag=tag, put=pb.PutRequest(key=b"r%d/%d/%d" % (tag % 4, index, tag), value=b"1")) for tag in tags
        ]
        if requests:
            await call.write(pb.RequestBatch(requests=requests).SerializeToString())


async def set_loss(channels, loss_ppm):
    for index, channel in enumerate(channels):
        delays_us = {region: ROUND_TRIPS_MS[index][other] * 500 for other, region in enumerate(REGIONS)}
        rules = pb.FaultRules(
            delays_us=delays_us,
            losses_ppm={region: loss_ppm for region in REGIONS if loss_ppm and region != REGIONS[index]},
        )
        await channel.unary_unary("/epochkv.v1.Admin/SetFaultRules")(rules.SerializeToString(), timeout=10)


async def run_scenario(directory):
    for index in range(5):
        start_node(directory, index)
    await asyncio.sleep(1.5)
    await run_cli("cluster", "init")
    await run_cli("cluster", "status", "--wait", "60s")
    await run_cli("range", "split", "r1", "r2", "r3")
    channels = [
        grpc.aio.insecure_channel(f"127.0.0.1:{get_port(index)}", [("grpc.enable_http_proxy", 0)]) for index in range(5)
    ]
    writers = [asyncio.create_task(send_writes(index, channel)) for index, channel in enumerate(channels)]
    await asyncio.sleep(8)
    await set_loss(channels, LOSS_PPM)
    outcomes.clear()
    start_ms = time.time() * 1000
    await asyncio.sleep(DURATION_S)
    assert not any(writer.done() for writer in writers), "an Execute stream has ended"
    counts = dict(outcomes)
    await set_loss(channels, 0)
    await run_cli("cluster", "status", "--wait", "60s")
    events = json.loads((await run_cli("--json", "cluster", "events", "--limit", "1000"))[1])
    failures = [event["reason"] for event in events if event["opened_at_ms"] > start_ms and "failed" in event["reason"]]
    logs = "".join((directory / f"{index}.log").read_text() for index in range(5))
    causes = collections.Counter(line.split("cause=")[1] for line in logs.splitlines() if "fallen back" in line)
    print(f"loss_ppm={LOSS_PPM} writes_per_s={WRITES_PER_S}: outcomes {counts}; fallbacks to TCP: {dict(causes)}")
    print(f"{len(failures)} epochs replaced a running node as failed: {dict(collections.Counter(failures))}")
    for writer in writers:
        writer.cancel()
    return BUG_STATUS if len(failures) >= 4 else 0


def main():
    directory = Path(tempfile.mkdtemp(prefix="packet-loss-"))
    try:
        return asyncio.run(run_scenario(directory))
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(directory, ignore_errors=True)


sys.exit(main())
