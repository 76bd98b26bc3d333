# SIM-9: A leader that is cut from the gateways leaves orders unanswered, and the farm under its export limit

**State:** fixed

**Found by:** the audit.

**Showed:** One host is cut from the gateways and from one other host. At the turbine that it leads, 80 of 80 setpoints end
`unknown`. With a host cut from the gateways alone, the farm's mean in a storm is 11.5% under its export limit. Nor could
that host be drained, or its replicas moved by an order.

**Cause:** Followers forwarded requests to the leader, but no allowances, drains or moves. And a follower without proposals
can answer nothing, which left the gateway one answer of the two that it needs.

**Fix:** The lead stays, and the followers forward what is missing. The leader gets the orders that its last value does not
show. A member that prepares in vain and never votes gets the proposal from the other follower. It accepts and saves that
value, but neither votes nor commands, so the status still shows it as absent. No frame has changed.

We did not move the lead instead. A leader cannot tell that its answers are lost, or which gateway matters, and an idle
gateway sends it nothing to miss. Forwarding needs no such guess, and does nothing when no gateway is up.

**Test:** `Setpoints.AreSavedThoughTheLeaderIsCutFromTheGatewaysAndFromAFollower`,
`ExportLimit.IsUsedInFullThoughALeaderIsCutFromTheGateways`, `Drain.ReachesALeaderThatIsCutFromTheGateways` and
`Spares.HandBackAReplicaThatLeadsThoughItIsCutFromTheGateways`, each with a planted bug.

**Cost:** Needs format 11. A frame from each follower for each order that the leader has not yet proposed, and a proposal in
every other cycle while a follower is cut from the leader.

**Attacked:** Cuts in one direction, cuts from the acting gateway only, and an old allowance from a slow follower.
A second attack put such cuts beside hand-backs, drains, export limits and power cuts with a lost disk. All 400 runs kept every promise.
