# How many topics a heap allows

## Problem

15,000 topics with one record each exhausted the default heap of 512 MiB, and did so again after each restart.

## Options

Refusing by the measured heap would admit topics whose history then grows for a week, and a restart needs
more heap than steady state does. A fixed charge per topic is known at admission, so that was chosen.

A class histogram of a broker with 2,000 active topics showed 36 KiB per topic and 730 bytes per closed
stream, which is 156 KiB for a week of hourly rolls. The charge is 224 KiB, which leaves room for the
successors of a recovery and for fixed buffers. Keeping seals encoded and stream IDs unboxed should save a
further 150 bytes per closed stream; that was not measured.

## Result

Three broker processes with the default heap accepted 2,350 of 3,000 creations, sent 50 at a time. The limit
is 2,340; coordinators on different brokers do not see each other's uncommitted creations. All topics took a
record before and after a restart of the cluster, with no `OutOfMemoryError`.
