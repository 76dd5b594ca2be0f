# The time table at full size

## Question

Where do the CPU time and the packets of 1,200 servers, 60,000 broadcasts and 3 million viewers go, and does the fleet now recover from the partition after which [run D](scale-after-the-redesign.md#full-scale) collapsed?
One machine cannot answer: a server's peers, replicas and connections grow until the fleet has 14 regions. A rehearsal on 7 hosts of the same density checks the commands and the size of the results first.
[The method](where-the-time-goes.md) defines the tables.
