# Five faults of the dashboard's page

Row FC6. Found by a trial of the dashboard, by a model. The first four tests run in Chromium. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With text selected, a click on another range kept the old details. | Selected text stops the updates. | Choosing a range ends the selection. | `keeps the chosen range when it leaves the map, and replaces selected details` |
| Above 1,000 ranges, the details jumped to another range. | A cell stands for the busiest of several ranges, so the chosen one left the map. | The page keeps it, and says that it is as last seen. | The same |
| A token of 70,000 characters removed the form, also after a reload. | The node refuses such a header without status 401. | At most 8,000 characters are sent. | `asks again after a very long token, also after a reload` |
| A tab that had been hidden showed old health for 10 s. | It waited for its timer. | A hidden page is marked as stale, and refreshes when it is shown. | `refreshes at once when its tab is shown again` |
| The page's own queries counted as failed requests. | Only their successes were left out of the metrics. | Their failures are too. | `queries_of_the_dashboard_are_no_failed_requests` |

## Record

- Class: C
- State: Fixed
- Test: `queries_of_the_dashboard_are_no_failed_requests`
- Cost of the fix: See the entry
- ID in the customer's list: FC6
