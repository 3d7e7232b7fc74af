# The console omitted a loss, and showed figures that it did not know

An independent model tester found these in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, it said only that all data is available, and omitted the backup's age. | The page ignored both fields of the health. | It shows them. |
| After a pause of the broker, the group table froze for 60 s without fading. | One slow response counted as a costly report. | The page backs off only after two slow responses in a row, and fades the figures meanwhile. |
| Zoomed in on a hot key, the rate was 7 instead of 3,200. | Rates are measured per range. | The rate is unknown within one range, and otherwise marked as an estimate. |
| Without a quorum, two panels said that the page's broker does not answer. | Every late request blamed it. | Only the request that the broker answers by itself does. |
| A topic with a size limit showed "Expires in 0.0 s". | The API's 0 is a lower bound. | It shows "any time". |
| Data stayed on the page after its token was revoked. | Errors only faded the figures. | A refusal hides them. |

**Tests.** `ConsoleIT` has a method for each of the first five. `SecureHttpIT.consoleAsksForATokenAndShowsOnlyItsTopics` covers the token.

**Cost.** None.

**Links.** While its broker hung, the page linked to the others only if they had the default HTTP ports. Brokers now gossip their ports, which takes one field that 0.3.0 ignores. `ConsoleIT` checks a link.
