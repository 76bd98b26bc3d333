/* A replica moves to another host: the disks, the assignments, and cold starts in between.
 *
 * unit.pml covers agreement, so here it is a single step, which any two members can take. What can
 * still go wrong is who is a member, and which three disks a cold start reads. A disk may lag
 * without limit, and one may be lost or go back to an earlier record.
 *
 * A process may act on anything that it could have received, so a restart only removes choices. A
 * power cut is therefore just a cold start from the disks alone, which may come at any moment.
 */

/* The bounds come from spec/check: MOVES and COLD_STARTS. */
#ifndef SPARES
#define SPARES 1
#endif
#ifndef LAST_INDEX /* the replica that the second spare may run; with 2, the spares compete */
#define LAST_INDEX 2
#endif

/* Hosts 0, 1 and 2 are planned for those replicas, and host 3 may run replica 2. Sets of hosts are
 * bit masks. */
#define HOSTS (3 + SPARES)
#define PLAN 7
#define index_of(host) ((host) < 3 -> (host) : ((host) == 3 -> 2 : LAST_INDEX))
#define hosts_for(index) (1 << (index) | ((index) == 2) << 3 | ((index) == LAST_INDEX) << 4)
#define has(set, n) ((set) >> (n) & 1)
#define has_replica(set, index) (((set) & hosts_for(index)) != 0)
#define replicas_in(set) (has_replica(set, 0) + has_replica(set, 1) + has_replica(set, 2))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Setpoint states and configurations are numbered as they are decided, which is the order of their
 * versions and of their `since`. Number 0 is the plan's, and is what an empty disk holds. */
typedef SetpointState {
  bool has_setpoint; /* one is enough: if any can be lost, this one can */
  byte configuration;
  byte assignment /* a replica with this state has seen this assignment, or a newer one */
}
typedef Configuration {
  byte hosts;
  byte stayers; /* the two that the move left in place */
  /* A vote may arrive after the disk that it reports on is lost, so these only grow. */
  byte saved_in_state;
  byte saved_as_assignment
}
typedef Disk {
  byte state;
  byte assignment /* the announced configuration that its links follow */
}

SetpointState states[2 + MOVES + COLD_STARTS];
Configuration configurations[1 + MOVES + COLD_STARTS];
Disk disks[HOSTS];
byte head, newest_configuration;
byte members = PLAN; /* the hosts whose present incarnation the decided state names */
bool is_vacant; /* that state names no incarnation for the replica that moved last */
byte announced = 1; /* every assignment that a header has carried; any may yet reach any node */

/* The cold start in progress: who has promised, their newest state, and their assignment. */
byte promised, best, prepared_under;

/* Ghost variables, which no replica can read. */
byte answered; /* the hosts that have told a gateway that the setpoint is on their disk */
byte moves, cold_starts;
bool disk_lost, learnt_late;

#define disk disks[host]
#define configured states[head].configuration
#define on_disk configurations[disk.assignment]
#define current configurations[configured]
#define both_have(saved, n) (configurations[n].saved == configurations[n].stayers)

/* ---- The rules that a variant leaves out, to show that each is needed ---- */

#ifdef WITHOUT_SAVED_CONFIGURATION
#define may_announce(n) has(configurations[n].saved_in_state, host)
#else
#define may_announce(n) both_have(saved_in_state, n)
#endif

#ifdef WITHOUT_SEPARATE_ASSIGNMENT
#define assignment_at_start states[disk.state].configuration
#else
#define assignment_at_start disk.assignment
#endif

#ifdef WITHOUT_HOST_CHECK
#define may_be_member true
#else
#define may_be_member has(current.hosts, host)
#endif

#ifdef WITHOUT_SAVED_ASSIGNMENT
#define may_admit_new_host has(announced, configured)
#else
#define may_admit_new_host both_have(saved_as_assignment, configured)
#endif

#ifdef WITHOUT_FINISHING
#define may_move_again true
#else
#define may_move_again has(announced, configured)
#endif

#ifdef WITHOUT_ONE_RECORD
#define saved_with(state) 0
#else
#define saved_with(state) states[state].assignment
#endif

#ifdef WITHOUT_SAVING_TO_PROMISE
#define may_promise_under(n) (n >= disk.assignment && has(announced, n))
#else
#define may_promise_under(n) (n == disk.assignment)
#endif

#ifdef WITHOUT_FRESH_PROMISES
#define may_count_promise_under(n) (!promised || n >= prepared_under)
#else
#define may_count_promise_under(n) (!promised || n == prepared_under)
#endif

#ifdef WITHOUT_ROLLING_FORWARD
#define keep_configuration() configure(members, 0); announced = announced | 1 << configured
#else
#define keep_configuration() skip
#endif

/* A follower cannot accept after its promise, but the leader could still count a vote. */
#ifdef WITHOUT_FINAL_PROMISE
#define may_learn (!has(promised, host) || !learnt_late)
#else
#define may_learn (!has(promised, host))
#endif

/* ---- What must hold ---- */

inline check() {
  answered = (replicas_in(answered) < 2 -> answered : PLAN); /* who it was no longer matters */
  /* P3: a setpoint that two replicas have acknowledged is in the decided state. */
  assert(replicas_in(answered) < 2 || states[head].has_setpoint);
#ifndef ONLY_SETPOINTS
  /* Neither a replaced instance nor a candidate is a member, and so neither counts. */
  assert((members & ~current.hosts) == 0);
  /* No assignment is taken back: links can always follow the decided state. */
  assert(announced >> configured <= 1);
#endif
}

/* A model in which little can happen is safe vacuously. With NEVER set to this condition, the
 * search must find a cold start that reaches it. */
#define only_a_spare_has_the_setpoint (answered == PLAN && has(members, 3) && \
                                       !states[max(disks[0].state, disks[1].state)].has_setpoint)

/* ---- Housekeeping ---- */

inline withdraw_prepare() { promised = 0; best = 0; prepared_under = 0 }

/* Whatever is decided outranks an open Prepare, or the Prepare would have prevented it. */
inline decide_state(from, under) {
  states[head + 1].has_setpoint = states[from].has_setpoint;
  states[head + 1].configuration = states[from].configuration;
  states[head + 1].assignment = max(states[from].assignment, under);
  head++;
  withdraw_prepare()
}

inline configure(new_hosts, staying) {
  newest_configuration++;
  configurations[newest_configuration].hosts = new_hosts;
  configurations[newest_configuration].stayers = staying;
  configured = newest_configuration
}

/* ---- What two members decide. `host` is that of the calling process. ---- */

inline order() {
  d_step {
    replicas_in(members) >= 2 ->
    decide_state(head, 0);
    printf("the setpoint is decided, in state %d\n", head);
    states[head].has_setpoint = true
  }
}

#define other_members (members & ~hosts_for(index_of(host)))

inline move_here() {
  d_step {
    moves < MOVES && !has(current.hosts, host) && replicas_in(other_members) == 2 &&
    may_move_again ->
    moves++;
    members = other_members;
    is_vacant = true;
    decide_state(head, has(announced, configured) * configured);
    configure(members | 1 << host, members);
    printf("the move of replica %d to %d is decided, in state %d\n", index_of(host), host, head)
  }
}

inline admit() {
  d_step {
    replicas_in(members) == 2 && other_members == members && may_be_member &&
    (!is_vacant || !has(current.hosts, host) || may_admit_new_host) ->
    printf("%d is admitted\n", host);
    members = members | 1 << host;
    is_vacant = is_vacant && !has(current.hosts, host);
    withdraw_prepare();
    check()
  }
}

/* ---- One process ---- */

inline write_assignment(n) {
  disk.assignment = max(disk.assignment, n);
  on_disk.saved_as_assignment = on_disk.saved_as_assignment | 1 << host & on_disk.stayers
}

inline save_state() {
  d_step {
    has(members, host) && disk.state != head && may_learn ->
    printf("%d saves state %d\n", host, head);
    learnt_late = learnt_late || has(promised, host);
    disk.state = head;
    write_assignment(saved_with(head));
    current.saved_in_state = current.saved_in_state | 1 << host & current.stayers;
    answered = answered | states[head].has_setpoint << host;
    check()
  }
}

/* The announcing host need not lead, or even still be a member. */
inline announce(n) {
  d_step {
    n <= newest_configuration && has(configurations[n].stayers, host) && !has(announced, n) &&
    may_announce(n) ->
    printf("%d announces assignment %d\n", host, n);
    announced = announced | 1 << n;
    check()
  }
}

/* The assignment may come from any node. A replaced instance never gets it: the worse case. */
inline save_assignment(n) {
  d_step {
    has(announced, n) && n > disk.assignment && has(configurations[n].hosts, host) ->
    printf("%d saves assignment %d\n", host, n);
    write_assignment(n)
  }
}

/* The one restart that would add a choice. */
inline restart() {
  d_step {
    !has(announced, assignment_at_start) ->
    printf("%d restarts, and its headers carry assignment %d\n", host, assignment_at_start);
    members = members & ~(1 << host);
    announced = announced | 1 << assignment_at_start
  }
}

inline lose_disk() {
  atomic {
    !disk_lost && disk.state + disk.assignment > 0 ->
    disk_lost = true;
    members = members & ~(1 << host);
    do
    :: disk.state > 0 -> disk.state--
    :: disk.assignment > 0 -> disk.assignment--
    :: has(announced, disk.assignment) && disk.assignment >= saved_with(disk.state) -> break
    od;
    printf("%d restarts, with its disk back at state %d and assignment %d\n", host, disk.state,
           disk.assignment)
  }
}

/* ---- A cold start. It may begin at any time, whether it is needed or not. ---- */

/* The headers of the Prepare and the promise bring both replicas to the same assignment. */
inline promise_under(n) {
  d_step {
    !has_replica(promised, index_of(host)) && may_promise_under(n) && may_count_promise_under(n) &&
    has(configurations[n].hosts, host) ->
    printf("%d promises with state %d under assignment %d\n", host, disk.state, n);
    promised = promised | 1 << host;
    best = max(best, disk.state);
    prepared_under = n
  }
}

inline cold_start() {
  atomic {
    replicas_in(promised) == 3 ->
#ifndef ONLY_SETPOINTS
    /* P2: a member that has promised nothing could keep the old generation going beside the new. */
    assert((members & ~promised) == 0);
#endif
    if
    /* A member's promise may be newer than its disk. */
    :: members & promised && prepared_under >= saved_with(head) -> best = head
    :: true
    fi;
    d_step {
      printf("the unit cold-starts from state %d, as state %d\n", best, head + 1);
      cold_starts++;
      members = promised;
      decide_state(best, prepared_under);
      keep_configuration();
      is_vacant = (members & ~current.hosts) != 0;
      members = members & current.hosts;
      check();
#ifdef NEVER
      assert(!NEVER)
#endif
    }
  }
}

/* ---- Everything that can happen ---- */

#define under_any_assignment(rule) :: rule(0) :: rule(1) :: rule(2) :: rule(3)

/* Nothing can be lost after the last cold start, so the run ends there. */
proctype on_host(byte host) provided (cold_starts < COLD_STARTS) {
  do
  :: move_here()
  :: admit()
  :: save_state()
  :: restart()
  :: lose_disk()
  under_any_assignment(announce)
  under_any_assignment(save_assignment)
  under_any_assignment(promise_under)
  od
}

active proctype cold_starter() {
  do
  :: cold_start()
  od
}

init {
  byte n;
  atomic {
    configurations[0].hosts = PLAN;
    for (n : 0 .. HOSTS - 1) {
      run on_host(n)
    }
  }
  order()
}
