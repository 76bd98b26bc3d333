# Groups on three separate servers

## The question

On one machine, a thousand turbines in groups share a kernel and a network that never queues. On three rented servers the released build did not start them, and a spike of
groups without budgets flooded the network in three runs of six ([groups](groups.md)). Only separate machines can tell whether groups with budgets start there, keep within their
plan, and miss little more than the machines force them to when one server is dead.
