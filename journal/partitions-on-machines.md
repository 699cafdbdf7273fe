# Partitions on separate machines

## Questions

One 32-core machine cannot answer these, since hosts, servers and the load share its cores, and its loopback has neither a packet limit nor a round trip.

1. Do 1,000 hosts sustain 200,000 operations/s with two copies, also while a server is destroyed and 100 hosts are killed? Do they join within 5 s?
   One machine saturates at about a quarter of that rate. The smallest cluster that can: 32 servers, because one machine's network passes about 26,000 requests/s,
   and 50 host machines for the 100 cores of the gateways, their tunnels and the load.
2. Does the throughput grow from 8 to 16 servers, and how do throughput and p99 compare with sharded nginx and with 19255a7? That needs 16 servers and 24 host machines.
3. Is a record of calls on separate clocks and kernels free of violations, with network partitions and lost servers? Six servers and six host machines suffice.
4. Does a durable ring lose nothing when all its machines lose power, with a real kernel's page cache? Three of those servers suffice.
5. After the fixes that the first run caused: how long do 1,000 joins and first writes take, and does the loss of a server and 100 hosts give an error at a rate that these machines sustain?
