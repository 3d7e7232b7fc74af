# The console misleads during faults

A model found these by using the console of 0.4.0 in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A group whose brokers did not answer showed a lag of seven days, and ranked first. | The upper bound of an inexact lag was ranked like a measurement. | A bound above 3 s shows as "unknown", after the measured groups. |
| After one kill, the health blamed running brokers. | Until a new stream's first status, no replica is known to have the producer state, and all were listed as missing. | Such a stream names only replicas that are down. |
| It hid 26 of 31 topics, and repeated itself. | Each subject had its own line, with five topic names. | One line per cause lists all topics once. |
| It proposed `--accept-data-loss` within seconds. | It printed `commandsIfLost` of waits that end by themselves. | It refers to `cluster status` instead. |
| Responses of 0.4 s faded the page. | A slow response lengthens the delay, and old figures were styled like failed ones. | They keep their colors, and show their time. |
| The links to other consoles were missing under `localhost`, far from their message, and included dead brokers. | The page compared origins literally, and listed all brokers in their own panel. | They follow the message at the top, for running brokers. |
| The chart was 112 px wide on a phone. | The labels of the rates took a fixed margin. | A narrow chart omits them. |

`ConsoleIT` covers the ranking, the findings' lines and the links. The choice of blamed brokers, the colors and the width have no test.
