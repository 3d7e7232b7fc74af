# Which pacing the fleet's network allows

## Question

At 1.5 M records/s, the flush intervals make about half of the fleet's median of 119 ms. The flush policy derives them from queueing delay, of which much may come from the hosts and not from packets.
Do shorter fixed intervals, fewer TCP acknowledgements, or clients that flush when their forwarder does lower the delay, with direct paths or with the grid and the relay? Only separate machines show the cost per peer and packet.
