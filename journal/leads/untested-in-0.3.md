# Independent fault tests of release 0.3.0, and the leads that remain

A model that wrote none of the product ran unchanged brokers as separate processes, each in its own network namespace, with checkers of its own.
The machine was shared and overloaded, so the runs say nothing about latency.
