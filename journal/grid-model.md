# Which shape of forwarding the network allows

## Question

A packet model without broker logic reached an ingest p99 of 80 ms at 3 M records/s with a grid of 10 by 9 brokers. A grid that follows the replica sets is 30 by 3, so a forwarder has 31 peers instead of 17.
Does that shape keep the gain, how much of it comes from the relay of deliveries, and what remains with a rack down? Only separate machines can tell, because the cost is per peer and per packet.

## Runs

The model ran on 90 virtual machines of 4 cores, with 2,000 clients on 75 others. It sent 3 M records/s of 220 B, and delivered a third of the fleet's bytes, which stands for compression.
A filtered worker had 15 sources. Each row is one run of 10 s, in the order of the table, and cells are the p50, p90 and p99 in ms.

| Ingest; client and peer interval in ms | Delivery | Ingest | Filtered delivery | Cores withheld: median; worst broker |
|---|---|---|---|---|
| Grid of 10 by 9; 12, 8 | Relay | 44; 159; 891 | 22; 102; 440 | 0.5; 2.3 |
| Grid of 30 by 3; 12, 8 | Relay | 42; 132; 657 | 22; 80; 298 | 0.4; 2.0 |
| A forwarder per rack; 24, 10 | Relay | 45; 120; 1,073 | 23; 94; 849 | 0.5; 2.2 |
| Grid of 30 by 3; 12, 8 | Direct, every 20 ms | 59; 430; 2,603 | 23; 76; 251 | 0.3; 2.3 |
| Grid of 30 by 3; 16, 12 | Relay | 59; 211; 859 | 28; 123; 399 | 0.8; 2.3 |
| A forwarder per rack; 24, 10 | Direct, every 20 ms | 54; 245; 2,647 | 23; 82; 518 | 0.3; 2.8 |
| Grid of 30 by 3; 12, 8, again | Relay | 50; 172; 1,670 | 27; 119; 581 | 0.6; 2.5 |
| 60 brokers, grid of 30 by 2; 12, 8 | Relay | 53; 590; over 5,000, at 2.8 M/s | 30; 318; 3,070 | 0.3; 2.3 |
| The same | Direct, every 20 ms | 143; 1,774; over 5,000, at 2.6 M/s | 34; 127; 838 | 0.5; 2.3 |

## What follows

- The grid of 30 by 3 is as good as the square one, within the spread of its own two runs. Neither is clearly better than a forwarder per rack.
- The relay lowers the p90 of ingest by a factor of two to three, although it changes only the deliveries. Both share the machines' network, which runs on their cores.
- The first row had a p99 of 80 ms on other hosts. These hosts withheld over two cores from some machines, and the model does not avoid those. Every added hop crosses another machine that may be slow,
  so leaving slow forwarders, relays and replicas is worth more than the shape.
- With a rack down, no variant carried 3 M records/s on these hosts.
