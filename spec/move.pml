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

#ifndef EXCHANGE /* a move may be an exchange, which one replica that stays can finish */
#define EXCHANGE 0
#endif
#ifndef FORCED /* in place of the lost disk, one cold start may be forced */
#define FORCED 0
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
  byte exchanged; /* the old host, if the move is an exchange */
  /* A vote may arrive after the disk that it reports on is lost, so these only grow. */
  byte saved_in_state;
  byte saved_as_assignment;
  bool saved_by_turbine
}
typedef Disk {
  byte state;
  byte assignment /* the announced configuration that its links follow */
}

SetpointState states[2 + MOVES + COLD_STARTS];
Configuration configurations[1 + MOVES + COLD_STARTS];
Disk disks[HOSTS];
byte at_turbine; /* the assignment on its disk */
byte head, newest_configuration;
byte have_saved_head; /* by their votes */
byte members = PLAN; /* the hosts whose present incarnation the decided state names */
bool is_vacant; /* that state names no incarnation for the replica that moved last */
byte announced = 1; /* every assignment that a header has carried; any may yet reach any node */

/* The cold start in progress: who has promised, their newest state, and their assignment. */
byte promised, best, prepared_under;
hidden byte asked_under;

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
#define may_announce(n) (both_have(saved_in_state, n) || \
                         configurations[n].exchanged && configurations[n].saved_in_state)
#endif

#ifdef WITHOUT_CATCHING_UP
#define may_exchange true
#else
#define may_exchange (head == 0 || (have_saved_head & other_members) == other_members)
#endif

#ifdef WITHOUT_LEAVING
#define may_save (has(members, host) || is_vacant && has(current.exchanged, host))
#else
#define may_save has(members, host)
#endif

#ifdef WITHOUT_TURBINES_DISK
#define turbine_stands_in EXCHANGE
#else
#define turbine_stands_in current.saved_by_turbine
#endif

#ifdef WITHOUT_DROPPING
#define drops_move false
#else
#define drops_move (replicas_in(members & current.hosts) < 2)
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
#define may_admit_new_host (both_have(saved_as_assignment, configured) || \
                            current.saved_as_assignment && turbine_stands_in)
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
  have_saved_head = 0;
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

inline move_here(is_exchange) {
  d_step {
    moves < MOVES && !has(current.hosts, host) && replicas_in(other_members) == 2 &&
    may_move_again && (!is_exchange || EXCHANGE && may_exchange) ->
    moves++;
    configurations[newest_configuration + 1].exchanged =
        is_exchange * (current.hosts & ~other_members);
    members = other_members;
    is_vacant = true;
    decide_state(head, has(announced, configured) * configured);
    configure(members | 1 << host, members);
    printf("the move of replica %d to %d is decided, in state %d\n", index_of(host), host, head)
  }
}

/* The unit has lost an assignment that was announced, and decides a later date for its own. */
inline outdate() {
  d_step {
    moves < MOVES && announced >> configured > 1 && replicas_in(members) >= 2 ->
    moves++;
    configurations[newest_configuration + 1].hosts = current.hosts;
    decide_state(head, 0);
    configure(configurations[newest_configuration].hosts, members);
    printf("assignment %d outdates a rival, in state %d\n", configured, head)
  }
}

/* After an exchange, one member can attest to the new host. */
#define is_attested (members && is_vacant && current.exchanged)

inline admit() {
  d_step {
    (replicas_in(members) == 2 || is_attested) && other_members == members && may_be_member &&
    (is_attested -> has(current.hosts & ~current.stayers, host) || replicas_in(members) == 2 : 1) &&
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
    may_save && disk.state != head && may_learn ->
    printf("%d saves state %d\n", host, head);
    learnt_late = learnt_late || has(promised, host);
    disk.state = head;
    write_assignment(saved_with(head));
    current.saved_in_state = current.saved_in_state | 1 << host & current.stayers;
    have_saved_head = have_saved_head | (EXCHANGE && moves < MOVES) << host;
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

inline save_at_turbine(n) {
  d_step {
    EXCHANGE && has(announced, n) && n > at_turbine ->
    printf("the turbine saves assignment %d\n", n);
    at_turbine = n;
    configurations[n].saved_by_turbine = true
  }
}

inline lose_turbines_disk() {
  d_step {
    !disk_lost && at_turbine > 0 ->
    printf("the turbine loses its disk\n");
    disk_lost = true;
    at_turbine = 0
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

/* A force lets a replica promise although it cannot save the assignment. */
inline promise_unsaved_under(n) {
  d_step {
    FORCED && !disk_lost && !has_replica(promised, index_of(host)) && n > disk.assignment &&
    has(announced, n) && may_count_promise_under(n) && has(configurations[n].hosts, host) ->
    printf("%d is forced to promise with state %d under assignment %d\n", host, disk.state, n);
    disk_lost = true;
    promised = promised | 1 << host;
    best = max(best, disk.state);
    prepared_under = n
  }
}

/* It needs a sample, whose header brings the turbine's assignment. */
inline cold_start() {
  atomic {
    (replicas_in(promised) == 3 || FORCED && !disk_lost && replicas_in(promised) == 2) &&
    prepared_under >= at_turbine ->
    disk_lost = disk_lost || replicas_in(promised) == 2;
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
      asked_under = prepared_under;
      decide_state(best, prepared_under);
      keep_configuration();
      configured = max(configured, asked_under);
      configured = (drops_move -> asked_under : configured);
      is_vacant = (members & ~current.hosts) != 0;
      members = members & current.hosts;
      assert(replicas_in(members) >= 2);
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
  :: move_here(false)
  :: move_here(true)
  :: admit()
  :: save_state()
  :: restart()
  :: lose_disk()
  under_any_assignment(announce)
  under_any_assignment(save_assignment)
  under_any_assignment(promise_under)
  under_any_assignment(promise_unsaved_under)
  od
}

active proctype cold_starter() {
  do
  :: cold_start()
  od
}

active proctype unit_and_turbine() provided (cold_starts < COLD_STARTS) {
  do
  :: outdate()
  :: lose_turbines_disk()
  under_any_assignment(save_at_turbine)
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
