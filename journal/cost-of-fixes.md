# Earlier measurements of the cost of the fixes in 0.3.0

The method is [that of the manual](details/performance.md#cost-of-the-fixes-in-030). The host withheld 1 to 12 CPU seconds per run in the first series, and over 1,000 in the first three runs of the second.

| | 0.2.0, first series | `51a8e63` | 0.2.0, second series | `59dbd65` |
|---|---|---|---|---|
| Write p50 | 203, 194, 194 | 199, 200, 199 | | |
| Write p99; the target is 230 | 246, 231, 231 | 236, 238, 236 | unbounded, unbounded, 234 | 839, 242, 256 |
| Read p99 | 225, 222, 222 | 225, 226, 225 | | |
| Cores | 11.2, 12.1, 13.0 | 12.6, 12.7, 12.6 | 11.0, 9.9, 12.8 | 11.5, 12.9, 12.9 |

The two unbounded runs failed 451,460 and 353,017 requests.

The third series:

| | 0.2.0 (`2370959`) | 0.3.0 (`ac80d8c`) |
|---|---|---|
| CPU seconds that the host withheld | 143, 25, 3 | 83, 26, 3 |
| Write p50 | 215, 194, 194 | 206, 210, 201 |
| Write p99; the target is 230 | 882, 231, 230 | 243, 255, 238 |
| Read p99 | 567, 222, 221 | 227, 227, 225 |
| Cores | 12.2, 12.0, 11.5 | 12.6, 11.3, 12.8 |
