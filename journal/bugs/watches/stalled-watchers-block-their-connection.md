# Stalled watchers blocked the reading watchers of their connection

An independent test of reads and watches, by a model, found it. It was a regression of [the wait for room](stalled-watchers-fill-client-buffers.md).

**Symptom.** 100 watches of one client stopped reading. Another watch of that client then missed 66 of 68 values of 600 kB, with no error and no heartbeat.

**Cause.** The unsent responses of the stalled streams filled the connection's account. The reader waited for room, and nothing freed any: only whole connections were evicted, and only for a client that held little.

**Fix.** A watch's frames go to h2 only within the stream's window, so the node can tell a closed window from a slow link. A stream whose window has been closed for 3 s is reset when its connection is refused something.
A catch-up leaves room for the watches that have caught up, and a call that waits sends heartbeats. Evicting the connection was rejected, because it ends the reading calls too.

**Cost.** One allocation and one timer object per frame of a watch; not timed. If stalled watches that have caught up fill the connection, a large response still waits about 3 s for each time that they fill it.

## Record

- Class: B
- State: Fixed
- Test: `reading_watcher_keeps_its_call_while_stalled_ones_fill_its_connection`; `tools/stalled_watches_delay_large_response.py` (expected to fail)
