# Where the time of the main job goes, with 1,000 hosts

## Question for separate machines

On one machine, 1,000 hosts and their servers share the cores and have no network, so it cannot show which of them waits for which.
With 1,000 hosts and two copies, how far is the main job from the hardware's limit, and is that member 0's processor, its network, or the hosts?
The answer decides whether partitions come before the work on each request's cost.

The smallest set-up that answers it has 8 servers, as in the earlier measurements, and 50 host machines with 20 gateways each.
