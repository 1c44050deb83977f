"""Counts the nodes' events, which show the code that a run has reached."""

import asyncio
import http.client
import re
from collections import Counter

EVENT_PATTERN = re.compile(
    r'^epochkv_(?:datagrams|events)_total\{event="(\w+)"\} ([0-9]+)$', re.MULTILINE
)
SCRAPE_INTERVAL_S = 1


def fetch_event_counts(endpoint: str) -> Counter[str] | None:
    """Returns the counters of the node at the HTTP `endpoint`, or None if it does not answer."""
    connection = http.client.HTTPConnection(endpoint, timeout=1)
    try:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
    return Counter({event: int(count) for event, count in EVENT_PATTERN.findall(text)}) or None


class EventMonitor:
    """A lower bound on the events of all nodes: a process's last second is missed."""

    def __init__(self, endpoints: list[str]) -> None:
        """Prepares scrapes of the HTTP `endpoints`."""
        self.last_counts = {endpoint: Counter[str]() for endpoint in endpoints}
        self.totals = Counter[str]()

    def record_counts(self, endpoint: str, counts: Counter[str]) -> None:
        """Adds the increase since the last scrape. A lower counter shows a restart."""
        previous = self.last_counts[endpoint]
        self.totals += counts - previous if counts >= previous else counts
        self.last_counts[endpoint] = counts

    async def scrape_nodes(self) -> None:
        """Scrapes every node until the task is cancelled."""
        while True:
            for endpoint in self.last_counts:
                if counts := await asyncio.to_thread(fetch_event_counts, endpoint):
                    self.record_counts(endpoint, counts)
            await asyncio.sleep(SCRAPE_INTERVAL_S)

    def require_events(self, events: list[str]) -> None:
        """Raises an error unless each of `events` has occurred."""
        if missing_events := [event for event in events if not self.totals[event]]:
            raise RuntimeError(f"no node has counted the events {missing_events}")
