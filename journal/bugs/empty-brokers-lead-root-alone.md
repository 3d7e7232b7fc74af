# Empty brokers each led a root group of their own

The [loss runs](../loss-simulation.md) of the simulator found this, in one of their first 301 seeds.

## How it showed

Five of six disks were emptied, among them those of all founders, and their loss was accepted. Each empty broker then won an election of
the root group alone. They led in the same terms and deposed each other about every 20 ms, no broker registered, and the cluster never served again.

## Cause

Any broker wrote the first entry of a group whose members' losses were all accepted ([bugs/forgotten-topics.md](forgotten-topics.md)).
The ballot that follows asks only registered disks. A broker that has not registered may know only the founders, whose disks were all
lost, so it asked nobody, and no other candidate asked it.

## Fix

Only a broker whose present disk is in its registry writes that entry. The empty brokers join after a survivor has won.

## Test

`LostRootTest`.

## Cost

None is known. A cluster without any registered disk has nothing to continue from.
