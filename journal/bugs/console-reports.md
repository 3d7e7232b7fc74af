# The console showed old or misleading figures

**Found by** an independent model tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| After a slow answer, figures stayed frozen for 10 s without fading. A tab that returned showed old figures as live. | Only a running request could be late. The delay after it, and the time for which the page was hidden, did not count. | A panel fades when its last update is older than its polling interval plus 3 s. |
| It said "There is no group" during an outage, with more than 50 topics, and without the right to list groups. | The note did not say what had been listed, and stayed after a failed request. | The note names its scope, and is hidden while the request fails. |
| A hot key with U+202E reversed the figure beside it. | The key and the figure shared a paragraph of the bidirectional algorithm. | The key is an inline block. `unicode-bidi: isolate` would not do, because U+2069 in a key ends the isolation. |

**Test.** `ConsoleIT.consoleShowsDataAtRiskAndMarksStaleFigures` has helper methods for the slow answer, the tab that returns, the failed request, both scopes of the note, and the key.

**Cost.** None.
