# Lookups as datagrams

## The question for many machines
On 0.4.0, a start and the loss of a zone each failed over a tenth of the lookups on 300 servers ([where the time goes](where-the-time-goes.md)).
One machine cannot hold 2,000 clients and 300 servers with their real CPU shares. So: with datagrams, group health and the cheaper swap, do the start,
the swap and the loss of a zone still fail lookups at that size, how far is p99 from the UDP echo's, and how does the improved TCP client compare?
