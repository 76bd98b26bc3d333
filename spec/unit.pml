/* One unit: three replicas that agree on a history by Paxos, and the actuator that obeys it.
 *
 * The rules are those of src/core/unit/agreement.cpp and src/core/actuator/actuator.cpp. The model
 * is asynchronous: it has no clock, and whatever a rule allows may happen at any moment. A frame,
 * once sent, may be received at any later time, repeatedly or never, which covers loss, delay,
 * reordering and duplication. README.md gives the bounds, and what is left out.
 */

/* The bounds come from spec/check: EPOCHS (up to 6), CYCLES (up to 4) and RESTARTS. */
#ifndef HORIZON
#define HORIZON 0
#endif
#ifndef LEAD /* an order is in force this many cycles after the step that takes it */
#define LEAD HORIZON
#endif
#ifndef FORCED /* an engineer may force a cold start from two promises */
#define FORCED 0
#endif
#ifndef COLD_START
#define COLD_START FORCED
#endif
#ifndef ACTUATOR
#define ACTUATOR 0
#endif
#ifndef SPARES /* candidates for replica MOVED, while its old instance lives */
#define SPARES 0
#endif
#ifndef MOVED
#define MOVED 2
#endif
#ifndef EXCHANGE /* the step that moves a replica may also admit the spare */
#define EXCHANGE 0
#endif
#ifndef LATE_EXCHANGE /* rules that the code does not have; see README.md */
#define LATE_EXCHANGE 0
#endif
#ifndef ENDORSE /* two members may admit a joining replica without a cycle */
#define ENDORSE 0
#endif
#ifndef LAWS /* the configuration may change, and with it the control law */
#define LAWS 0
#endif

#define REPLICAS 3
#define PROCESSES (REPLICAS + SPARES)
#define after(index, n) (((index) + (n)) % REPLICAS)
#define index_of(process) ((process) < REPLICAS -> (process) : MOVED)
#define last_incarnation(index) ((index) == MOVED -> 2 - SPARES : 2) /* the spares have the rest */

/* A value stands for a ground state, and its history for the hash chain. The history has an octal
 * digit for each cycle: 0 if no step ended there, and otherwise one more than the epoch that took
 * the step. Every step applies a new setpoint order, so the digit also stands for that order. */
typedef Value {
  byte epoch;
  byte cycle;
  byte members; /* two bits for each replica: the incarnation that may vote */
  byte samples; /* the law's memory: a bit for each cycle that it ran in; bit 0 is a cold start */
#if LAWS
  byte since; /* the cycle of the last change of configuration, or 0 */
  bit configured_law;
  bit running_law;
  byte laws; /* a bit for each cycle: the law that ran in it */
#endif
#if LATE_EXCHANGE
  byte exchanged; /* the cycle of the last exchange in its history */
  byte era; /* and of the last that its holder knows decided */
#endif
  short history
}
#define VACANT 3 /* as an incarnation */
#define NOBODY 63 /* as members */
#define FORGOTTEN 7 /* the digit of a cycle before the last cold start */
#define digit(value, cycle) ((value.history >> 3 * (cycle)) & 7)
#define with_member(members, index, incarnation) \
    ((members) & ~(3 << 2 * (index)) | (incarnation) << 2 * (index))
#define through(cycle) ((1 << (cycle) + 1) - 1)
#define digits_through(value, cycle) (value.history % (1 << 3 * ((cycle) + 1)))
#define is_cold_started(value) (digit(value, value.cycle) == FORGOTTEN)
#define is_newer(a, b) (a.epoch > b.epoch || a.epoch == b.epoch && a.cycle > b.cycle)
#if LATE_EXCHANGE && !defined(WITHOUT_ERAS)
#define outranks(a, b) (a.era > b.era || a.era == b.era && is_newer(a, b))
#else
#define outranks(a, b) is_newer(a, b)
#endif
#define same(a, b) (a.history == b.history && a.members == b.members)

typedef Replica {
  byte incarnation;
  bool joining; /* it has restarted, and has not been admitted yet */
  byte promised;
  byte floor; /* no earlier incarnation promised more, since epochs count cycles */
  byte admitted; /* the members of the last value that it knew decided, or cold-started */
  byte horizon; /* HORIZON past the newest cycle that it knows decided, or 0 if it knows none */
#if ENDORSE
  byte heard; /* as members: its links deliver no frame of an earlier incarnation than these */
  byte endorsed; /* 1 + the replica whose admission both have endorsed at the accepted value */
#endif
#if LATE_EXCHANGE
  byte resigned; /* 1 + the proposal of the exchange that it accepted in spite of a promise */
#endif
  Value accepted
}
typedef Proposal {
  bool sent;
  bool members_are_committed;
  bool is_exchange;
  byte base_members;
  Value value
}
typedef Promise { /* or a ColdStartPromise, of which only `latest` counts */
  bool sent;
  bool joining; /* it has no value */
  bool may_cold_start;
  byte to; /* a process: only the one on that host has the link's key */
  byte incarnation;
  byte latest;
  Value accepted
}

Replica replicas[PROCESSES]; /* initially members, with cycle 0 decided and replica 0 leading */
Proposal proposals[EPOCHS * CYCLES];
Promise promises[EPOCHS * PROCESSES];
#if ENDORSE
/* By sender, joining replica and its incarnation: the value that it was given at, or 0. */
byte endorsements[REPLICAS * REPLICAS * 2];
#endif
bool votes[EPOCHS * CYCLES];
bool commands[EPOCHS * CYCLES]; /* from a majority */
bool deputy_commands[EPOCHS * CYCLES];
byte assigned = MOVED; /* the process that is now assigned as replica MOVED */
byte fence, obeyed_cycle;
Value obeyed; /* the last majority command obeyed */

/* Ghost variables, which no replica can read. */
Value decided[5];
int computed[5]; /* each cycle's command, by a deputy or in a decided history */
byte latest_cycle; /* whose sample a replica has used */
byte restarts;

hidden Value blank, scratch;
hidden byte i, j;

/* ---- The rules that a variant leaves out, to show that each is needed ---- */

#ifdef WITHOUT_PROMISES
#define has_promised_above(replica, epoch) false
#else
#define has_promised_above(replica, epoch) (replica.promised > epoch)
#endif

#ifdef WITHOUT_INCARNATIONS
#define names(members, index, incarnation) true
#else
#define names(members, index, incarnation) (with_member(members, index, incarnation) == (members))
#endif

#ifdef WITHOUT_COMMITTED_ADMISSION
#define admits(proposal) true
#else
#define admits(proposal) proposal.members_are_committed
#endif

#ifdef WITHOUT_ATTESTING
#define can_attest true
#else
#define can_attest has_committed_members
#endif

#ifdef WITHOUT_EPOCH_FLOOR
#define is_above_floor true
#else
#define is_above_floor (this_epoch > me.floor)
#endif

#ifdef WITHOUT_FENCE
#define passes_fence(its_epoch, its_cycle) true
#else
#define passes_fence(its_epoch, its_cycle) (its_cycle > obeyed_cycle && its_epoch >= fence)
#endif

#ifdef WITHOUT_FULL_REACH
#define is_jump(from, to) ((to) >= from + LEAD)
#else
#define is_jump(from, to) ((to) > from + LEAD)
#endif

#ifdef WITHOUT_OLDEST_SAMPLE
#define in_sample(n) (through(n) & ~(through(n) >> LEAD - 1))
#else
#define in_sample(n) (through(n) & ~(through(n) >> LEAD))
#endif

#ifdef WITHOUT_DECISION
#define is_within_horizon(n) (n <= me.accepted.cycle + HORIZON && me.horizon)
#else
#define is_within_horizon(n) (n <= me.horizon && n + HORIZON > me.horizon)
#endif

#ifdef WITHOUT_ACCEPTED_EPOCH
#define deputy_epoch me.promised
#else
#define deputy_epoch me.accepted.epoch
#endif

#ifdef WITHOUT_FORGETTING
#define forget_decision() skip
#else
#define forget_decision() me.horizon = (is_cold_started(me.accepted) -> 0 : me.horizon)
#endif

#ifdef WITHOUT_WITHDRAWAL
#define withdraws false
#else
#define withdraws FORCED /* a cold start from three promises is safe without it */
#endif

#ifdef WITHOUT_HOST_KEYS
#define is_for_me(promise) promise.sent
#else
#define is_for_me(promise) (promise.sent && promise.to == process)
#endif

#ifdef WITHOUT_CANDIDACY
#define is_assigned(process) true
#else
#define is_assigned(process) (index_of(process) != MOVED || (process) == assigned)
#endif

#ifdef WITHOUT_HANDOVER
#define has_handed_over true
#else
#define has_handed_over (index != MOVED)
#endif

#ifdef WITHOUT_EVICTION
#define stays(value) true
#else
#define stays(value) names(value.members, index, me.incarnation)
#endif

#ifdef WITHOUT_FRESH_SUCCESSOR
#define may_succeed(spare) true
#else
#define may_succeed(spare) replicas[spare].joining
#endif

#define incarnation_in(members, index) ((members) >> 2 * (index) & 3)
#if ENDORSE && !defined(WITHOUT_SWITCHED_LINK)
#define is_delivered(from, incarnation) ((incarnation) >= incarnation_in(me.heard, from))
#else
#define is_delivered(from, incarnation) true
#endif

#define is_from_a_heard_leader(proposal) \
    is_delivered(this_epoch % REPLICAS, incarnation_in(proposal.base_members, this_epoch % REPLICAS))

#ifdef WITHOUT_SAME_EPOCH
#define may_endorse !me.joining
#else
#define may_endorse (!me.joining && me.promised == me.accepted.epoch)
#endif

#ifdef WITHOUT_SECOND_ENDORSEMENT
#define has_endorsed(peer, joiner, n) true
#else
#define has_endorsed(peer, joiner, n) (endorsement(peer, joiner, n) == name_of(me.accepted))
#endif

#ifdef WITHOUT_LAW_LEAD
#define switch_cycle(value) (value.since + LEAD - 1)
#else
#define switch_cycle(value) (value.since + LEAD)
#endif

#ifdef WITHOUT_SWITCH_BY_SAMPLE
#define is_due_to_switch(value, sample, last) ((last) >= switch_cycle(value))
#else
#define is_due_to_switch(value, sample, last) ((sample) >= switch_cycle(value))
#endif

#ifdef WITHOUT_SETTLING
#define may_reconfigure true
#else
#define may_reconfigure (!me.accepted.since || me.accepted.cycle >= switch_cycle(me.accepted))
#endif

/* Even without the wait, a promise names the newest sample that any replica has used. */
#ifdef WITHOUT_WAIT_AFTER_VALUE
#define after_value max(me.accepted.cycle, latest_cycle)
#else
#define after_value (me.accepted.cycle + HORIZON)
#endif

#ifdef WITHOUT_WAIT_AFTER_RESTART
#define after_first_sample latest_cycle
#else
#define after_first_sample (me.accepted.cycle + HORIZON)
#endif

#ifdef WITHOUT_WAIT_AFTER_COLD_START
#define after_cold_start latest_cycle
#else
#define after_cold_start me.accepted.cycle
#endif

/* ---- What must hold ---- */

inline assert_descends(later, earlier) {
  for (j : 1 .. earlier.cycle) {
    assert(digit(later, j) == digit(earlier, j) || digit(later, j) == FORGOTTEN)
  }
}

#if LAWS
#define laws_of(value) value.laws
#else
#define laws_of(value) 0
#endif

/* A command depends on the samples that each law has run through, and on the orders in force. */
#define command_of(value, n) (value.samples & through(n) | (laws_of(value) & through(n)) << 20 | \
                              (n > LEAD -> digits_through(value, n - LEAD) : 0) << 5)

/* Deputies agree with each other, and with the decided history wherever it runs the law. */
inline compute(value, n) {
  assert(!computed[n] || computed[n] == command_of(value, n));
  computed[n] = command_of(value, n)
}

/* P2 and P7: a cycle has one decided value at most, and all lie on one history. */
inline decide(value) {
  for (i : 1 .. CYCLES) {
    if
    :: decided[i].cycle && i < value.cycle -> assert_descends(value, decided[i])
    :: decided[i].cycle && i > value.cycle -> assert_descends(decided[i], value)
    :: decided[i].cycle && i == value.cycle -> assert(same(decided[i], value))
    :: else
    fi;
    if
    :: HORIZON && value.samples >> i & 1 -> compute(value, i)
    :: else
    fi
  }
  copy(decided[value.cycle], value);
  decided[value.cycle].epoch = 0
}

/* Both processes that decide a value are members in it. With one history, that excludes an old
 * instance from the step that moves its replica on, and a candidate until the step that admits it.
 * */
#define assert_is_member() \
    assert(!SPARES || \
           with_member(me.accepted.members, index, me.incarnation) == me.accepted.members)

/* A model in which little can happen is safe vacuously. With NEVER set to one of these conditions,
 * the search must find a run that reaches it. */
#define joiner_leads (me.accepted.members >> 2 * after(this_epoch, 0) & 3)
#define unit_cold_starts (decided[1].cycle && digit(me.accepted, 1) == FORGOTTEN)
#define spare_leads (this_epoch % REPLICAS == MOVED && \
                     names(me.accepted.members, MOVED, replicas[REPLICAS].incarnation))

#define spare_serves_without_replica_1 (process == REPLICAS && replicas[1].promised == 0 && \
                                        replicas[1].accepted.cycle == 0)

#define joiner_serves_without_replica_1 (me.incarnation && replicas[1].accepted.cycle == 0 && \
                                         index != 1)

/* Likewise for NEVER_LEADING: a leader adopts another's cold start, and attests a joining replica.
 * */
#define is_named_joiner(other) (replicas[other].joining && \
                                  names(me.accepted.members, other, replicas[other].incarnation))
#define attests_after_a_cold_start (is_cold_started(me.accepted) && \
                               has_committed_members && me.accepted.epoch % REPLICAS != index && \
                               (is_named_joiner(after(index, 1)) || \
                                is_named_joiner(after(index, 2))))

/* Likewise for NEVER_DEPUTY. */
#define steps_from_an_adopted_value \
    (me.accepted.epoch % REPLICAS != index && n > me.accepted.cycle && \
     me.accepted.cycle + HORIZON > me.horizon)
#define serves_a_generation_without_it (decided[CYCLES].samples & 1 && \
                                        !names(decided[CYCLES].members, index, me.incarnation))
#define was_replaced (process == MOVED && assigned != MOVED)

/* ---- Housekeeping ---- */

inline copy(to, from) {
  to.epoch = from.epoch; to.cycle = from.cycle; to.members = from.members;
  to.samples = from.samples; to.history = from.history
#if LAWS
  to.since = from.since; to.configured_law = from.configured_law;
  to.running_law = from.running_law; to.laws = from.laws
#endif
#if LATE_EXCHANGE
  to.exchanged = from.exchanged; to.era = from.era
#endif
}

#define max(a, b) ((a) > (b) -> (a) : (b))
#define raise(number, to) number = max(number, to)
#define is_past(replica, value) (has_promised_above(replica, value.epoch) || \
                                 !replica.joining && !outranks(value, replica.accepted))
#define is_of_use_to(spare, proposal) \
    ((spare) >= REPLICAS && !is_past(replicas[spare], proposal.value) && \
     names(proposal.base_members, MOVED, replicas[spare].incarnation))
#define spares_may_accept(epoch, proposal) ((epoch) % REPLICAS != MOVED && \
    (is_of_use_to(PROCESSES - 1, proposal) || is_of_use_to(PROCESSES - 2, proposal)))

/* Drops frames that their receivers must reject from now on. They would only make equivalent states
 * look different. */
inline drop_dead_frames() {
  for (i : 0 .. EPOCHS * CYCLES - 1) {
    if
    :: proposals[i].sent && is_past(replicas[after(i / CYCLES, 1)], proposals[i].value) &&
       is_past(replicas[after(i / CYCLES, 2)], proposals[i].value) &&
       !spares_may_accept(i / CYCLES, proposals[i]) ->
       proposals[i].sent = false; proposals[i].members_are_committed = false;
       proposals[i].is_exchange = false;
       proposals[i].base_members = 0; copy(proposals[i].value, blank)
    :: else
    fi;
    votes[i] = votes[i] && (SPARES && i / CYCLES % REPLICAS == MOVED ||
                            replicas[i / CYCLES % REPLICAS].accepted.epoch <= i / CYCLES &&
                            replicas[i / CYCLES % REPLICAS].horizon <= i % CYCLES + HORIZON)
  }
  for (i : 0 .. EPOCHS * PROCESSES - 1) {
    if
    :: promises[i].sent && replicas[promises[i].to].promised >= i / PROCESSES ->
       promises[i].sent = false; promises[i].joining = false; promises[i].may_cold_start = false;
       promises[i].to = 0; promises[i].incarnation = 0; promises[i].latest = 0;
       copy(promises[i].accepted, blank)
    :: else
    fi
  }
  skip
}

/* ---- A replica. `process`, `index` and `this_epoch` are those of the caller. ---- */

#define me replicas[process]
#define proposal(n) proposals[this_epoch * CYCLES + n - 1]
#define vote(n) votes[this_epoch * CYCLES + n - 1]
#define command(n) commands[this_epoch * CYCLES + n - 1]
#define deputy_command(epoch, n) deputy_commands[epoch * CYCLES + n - 1]
#define promise(from) promises[this_epoch * PROCESSES + from]
#define is_initial (me.accepted.cycle == 0 || is_cold_started(me.accepted))

#define has_committed_members (me.accepted.members == me.admitted)

#if ENDORSE
#define endorsement(sender, joiner, n) endorsements[((sender) * REPLICAS + (joiner)) * 2 + n - 1]
#define name_of(value) (1 + value.epoch * 8 + value.cycle)
#define is_endorsed(from, incarnation) (me.endorsed == (from) + 1 && \
                                        names(me.admitted, from, incarnation))
#define forget_endorsement() me.endorsed = 0

inline endorse(joiner, n) {
  d_step {
    may_endorse && !is_cold_started(me.accepted) && replicas[joiner].incarnation >= n &&
    n > incarnation_in(me.accepted.members, joiner) && n >= incarnation_in(me.heard, joiner) ->
    printf("%d endorses incarnation %d of %d\n", process, n, joiner);
    me.heard = with_member(me.heard, joiner, n);
    endorsement(process, joiner, n) = name_of(me.accepted)
  }
}

inline count_endorsement(peer, joiner, n) {
  d_step {
    may_endorse && endorsement(process, joiner, n) == name_of(me.accepted) &&
    n == incarnation_in(me.heard, joiner) && has_endorsed(peer, joiner, n) ->
    printf("%d counts the endorsement of %d\n", process, peer);
    me.endorsed = joiner + 1;
    me.admitted = with_member(me.accepted.members, joiner, n)
  }
}
#else
#define is_endorsed(from, incarnation) false
#define forget_endorsement() skip
#endif

#if LATE_EXCHANGE
#define has_resigned me.resigned
#define awaits_exchange (me.accepted.era != me.accepted.exchanged && \
                         me.accepted.epoch == this_epoch)
#define begin_exchange(n) me.accepted.exchanged = n
#define enter_era() me.accepted.era = me.accepted.exchanged
#else
#define has_resigned false
#define awaits_exchange false
#define begin_exchange(n) skip
#define enter_era() skip
#endif

/* A vote, which may never come, shows the leader that a decided value had these members. */
#define keeps_members_of(n) (decided[n].cycle && decided[n].members == me.accepted.members && \
                             decided[n].history == digits_through(me.accepted, n))
inline count_vote(n) {
  d_step {
    !me.joining && !has_committed_members && keeps_members_of(n) ->
    printf("%d learns that cycle %d is decided\n", process, n);
    enter_era();
    me.admitted = me.accepted.members
  }
}

/* The leader may have proposed later cycles since, so it cannot check the hash. */
inline extend_horizon(n) {
  d_step {
    n <= CYCLES && vote(n) && !me.joining && me.accepted.epoch == this_epoch ->
    printf("%d counts a vote for cycle %d\n", process, n);
    raise(me.horizon, n + HORIZON);
    drop_dead_frames()
  }
}

/* A replica that takes part in a decision gives up its Prepare for a cold start. */
inline withdraw_cold_start() {
  for (i : 0 .. EPOCHS * PROCESSES - 1) {
    promises[i].may_cold_start =
        promises[i].may_cold_start && !(withdraws && promises[i].to == process)
  }
}

/* Paxos phase 2b. The leader has already accepted the value, so this decides it. */
inline accept_proposal(n) {
  d_step {
    n <= CYCLES && proposal(n).sent && !is_past(me, proposal(n).value) &&
    is_from_a_heard_leader(proposal(n)) && !has_resigned &&
    names(proposal(n).base_members, index, me.incarnation) &&
    (stays(proposal(n).value) || proposal(n).is_exchange && !me.joining) &&
    (!me.joining || admits(proposal(n))) ->
    printf("%d accepts cycle %d in epoch %d\n", process, n, this_epoch);
    me.promised = this_epoch;
    me.joining = false;
    copy(me.accepted, proposal(n).value);
    enter_era();
    me.admitted = me.accepted.members;
    forget_endorsement();
    decide(me.accepted);
    if
    :: proposal(n).is_exchange
    :: else -> assert_is_member()
    fi;
    me.horizon = (HORIZON -> n + HORIZON : 0);
    vote(n) = HORIZON > 0;
    command(n) = ACTUATOR && passes_fence(fence, n);
    withdraw_cold_start();
#ifdef NEVER
    assert(!NEVER);
#endif
    drop_dead_frames()
  }
}

#if LATE_EXCHANGE
/* The replica that leaves accepts its exchange in spite of a later promise, if it has accepted
 * nothing later, and takes no further part. */
inline resign(n) {
  d_step {
    n <= CYCLES && proposal(n).sent && proposal(n).is_exchange && !me.joining && !has_resigned &&
    me.promised > this_epoch && outranks(proposal(n).value, me.accepted) &&
    names(proposal(n).base_members, index, me.incarnation) && !stays(proposal(n).value) ->
    printf("%d accepts its exchange in cycle %d of epoch %d late\n", process, n, this_epoch);
#ifdef WITHOUT_COUNTING
    copy(scratch, proposal(n).value);
    decide(scratch);
#endif
    me.resigned = this_epoch * CYCLES + n
  }
}

/* Only this decides the exchange: until then, its leader may still accept a later epoch's value. */
inline count_resignation(n) {
  d_step {
    n <= CYCLES && replicas[MOVED].resigned == this_epoch * CYCLES + n && !me.joining &&
    me.promised == this_epoch && me.accepted.epoch == this_epoch && me.accepted.cycle == n ->
    printf("%d counts the late vote for cycle %d\n", process, n);
    enter_era();
    me.admitted = me.accepted.members;
    decide(me.accepted)
  }
}
#endif

/* A new generation begins after every cycle that a deputy of the old one may still command. */
#define latest_to_promise (me.joining -> after_first_sample : \
                         (is_cold_started(me.accepted) -> after_cold_start : after_value))

/* Paxos phase 1b. A Prepare binds nobody, so the model assumes one for every epoch, which attests
 * every joining replica. */
inline send_promise(candidate) {
  d_step {
    this_epoch > me.promised && index_of(candidate) == this_epoch % REPLICAS && !has_resigned ->
    printf("%d promises epoch %d to %d\n", process, this_epoch, candidate);
    me.promised = this_epoch;
    promise(process).sent = true;
    promise(process).to = candidate;
    promise(process).joining = me.joining;
    promise(process).may_cold_start = COLD_START && (!me.joining || is_above_floor) &&
                                 (process < REPLICAS || is_assigned(process));
    promise(process).incarnation = me.incarnation;
    promise(process).latest = COLD_START * latest_to_promise;
    copy(promise(process).accepted, me.accepted);
    drop_dead_frames()
  }
}

#define is_later(theirs) (!theirs.joining && outranks(theirs.accepted, me.accepted))
#define later_members(theirs) (is_later(theirs) -> theirs.accepted.members : me.accepted.members)

/* The end of Paxos phase 1: its own promise and one more make a majority. */
inline take_lead(from) {
  d_step {
    this_epoch > me.promised && is_for_me(promise(from)) && !me.joining && !has_resigned &&
    is_delivered(index_of(from), promise(from).incarnation) &&
    ((!promise(from).joining || can_attest) &&
     names(later_members(promise(from)), index_of(from), promise(from).incarnation) ||
     promise(from).joining && is_endorsed(from, promise(from).incarnation)) &&
    names(later_members(promise(from)), index, me.incarnation) ->
    printf("%d leads epoch %d, on the promise of %d\n", process, this_epoch, from);
    me.promised = this_epoch;
    if
    :: is_later(promise(from)) -> copy(me.accepted, promise(from).accepted); forget_decision();
       forget_endorsement()
    :: else
    fi;
#ifdef NEVER_LEADING
    assert(!NEVER_LEADING);
#endif
    drop_dead_frames()
  }
}

/* Only a follower accepts its own exchange, so its promise shows that the value is decided. */
inline learn_exchange(from) {
  d_step {
    EXCHANGE && is_for_me(promise(from)) && !me.joining && !promise(from).joining &&
    this_epoch > me.promised &&
    (is_later(promise(from)) || same(promise(from).accepted, me.accepted) &&
                                !has_committed_members) &&
    !names(promise(from).accepted.members, index_of(from), promise(from).incarnation) &&
    names(promise(from).accepted.members, index, me.incarnation) ->
    printf("%d learns from %d that its exchange is decided\n", process, from);
    assert(same(decided[promise(from).accepted.cycle], promise(from).accepted));
    if
    :: is_later(promise(from)) -> copy(me.accepted, promise(from).accepted)
    :: else
    fi;
    raise(me.promised, promise(from).accepted.epoch);
    enter_era();
    me.admitted = me.accepted.members;
    drop_dead_frames()
  }
}

/* A promise may come from an instance that does not know it has been replaced. The cold start then
 * completes the move. */
#define member_to_name(from) (is_assigned(from) -> promise(from).incarnation : VACANT)

/* From the promises of a and b, which are the same replica if the third is left out. */
inline cold_start(a, b) {
  d_step {
    this_epoch > me.promised && is_for_me(promise(a)) && is_for_me(promise(b)) &&
    promise(a).may_cold_start && promise(b).may_cold_start && is_above_floor &&
    is_assigned(process) &&
    latest_to_promise <= CYCLES && promise(a).latest <= CYCLES && promise(b).latest <= CYCLES ->
    me.accepted.cycle = latest_to_promise;
    raise(me.accepted.cycle, promise(a).latest);
    raise(me.accepted.cycle, promise(b).latest);
    printf("%d cold-starts in epoch %d after cycle %d, with %d and %d\n", process, this_epoch,
           me.accepted.cycle, a, b);
    me.promised = this_epoch;
    me.joining = false;
    me.accepted.epoch = this_epoch;
    forget_endorsement();
    me.accepted.members = with_member(NOBODY, index, me.incarnation);
    me.accepted.members = with_member(me.accepted.members, index_of(a), member_to_name(a));
    me.accepted.members = with_member(me.accepted.members, index_of(b), member_to_name(b));
    me.admitted = me.accepted.members;
    me.accepted.samples = HORIZON > 0;
    me.accepted.history = (1 << 3 * me.accepted.cycle) - 1 << 3;
    forget_decision();
    drop_dead_frames()
  }
}

/* The law runs through every sample since the value's own, or jumps and runs in cycle n alone. */
inline run_law(value, n) {
  value.samples = value.samples |
                  (is_jump(value.cycle, n) -> 1 << n : in_sample(n) & ~through(value.cycle));
#if LAWS
  for (j : value.cycle + 1 .. n) {
    value.running_law = (is_due_to_switch(value, j, n) -> value.configured_law : value.running_law);
    value.laws = value.laws | value.samples & value.running_law << j
  }
  skip
#endif
}

/* Any incarnation that ever asked to join, even one that has died since. */
#define process_of(index, n) \
    (n > last_incarnation(index) -> REPLICAS + n - last_incarnation(index) - 1 : index)
#define has_asked(index, n) (replicas[process_of(index, n)].incarnation >= n && \
                            is_assigned(process_of(index, n)))
#define may_admit(other, n) :: has_committed_members && has_asked(other, n) -> \
                               me.accepted.members = with_member(me.accepted.members, other, n)

#define may_exchange(spare) \
    :: EXCHANGE && has_committed_members && has_handed_over && !is_assigned(spare) && \
       may_succeed(spare) && !names(me.accepted.members, MOVED, replicas[spare].incarnation) -> \
       me.accepted.members = with_member(me.accepted.members, MOVED, replicas[spare].incarnation); \
       begin_exchange(n); proposal(n).is_exchange = true

/* Paxos phase 2a. Steps to cycle n, or proposes the previous leader's value for it again. */
inline lead(n) {
  atomic {
    n <= CYCLES && !me.joining && me.promised == this_epoch && !has_resigned &&
    !awaits_exchange &&
    (n > me.accepted.cycle ||
     n == me.accepted.cycle && me.accepted.epoch != this_epoch && !is_initial) ->
    proposal(n).members_are_committed = has_committed_members;
    proposal(n).base_members = me.accepted.members;
    if
    :: n > me.accepted.cycle ->
       if
       may_admit(after(index, 1), 1) may_admit(after(index, 1), 2)
       may_admit(after(index, 2), 1) may_admit(after(index, 2), 2)
       :: SPARES && has_committed_members && has_handed_over ->
          me.accepted.members = with_member(me.accepted.members, MOVED, VACANT)
       may_exchange(MOVED) may_exchange(PROCESSES - 1)
#if ENDORSE
       :: me.endorsed -> me.accepted.members = me.admitted
#endif
       :: true
       fi;
       d_step { run_law(me.accepted, n) };
#if LAWS
       if
       :: may_reconfigure -> me.accepted.since = n;
                             me.accepted.configured_law = !me.accepted.configured_law
       :: may_reconfigure -> me.accepted.since = n /* of the hosts or the format */
       :: true
       fi;
#endif
       forget_endorsement();
       me.accepted.history = me.accepted.history | this_epoch + 1 << 3 * n
    :: else
    fi;
    d_step {
      me.accepted.epoch = this_epoch;
      me.accepted.cycle = n;
      printf("%d proposes cycle %d in epoch %d: history %o, members %d %d %d\n", process, n,
             this_epoch, me.accepted.history >> 3, me.accepted.members & 3,
             me.accepted.members >> 2 & 3, me.accepted.members >> 4);
      assert_is_member();
      proposal(n).sent = true;
      copy(proposal(n).value, me.accepted);
      raise(latest_cycle, COLD_START * n);
      withdraw_cold_start();
      drop_dead_frames()
    }
  }
}

/* A deputy commands alone, from a copy of the value that it has accepted, decided or not. */
inline act_as_deputy(n) {
  d_step {
    n <= CYCLES && is_within_horizon(n) && me.accepted.cycle <= n ->
    printf("%d is deputy in cycle %d, from cycle %d of epoch %d\n", process, n, me.accepted.cycle,
           me.accepted.epoch);
    copy(scratch, me.accepted);
    run_law(scratch, n);
    compute(scratch, n);
#ifdef NEVER_DEPUTY
    assert(!NEVER_DEPUTY);
#endif
    deputy_command(deputy_epoch, n) = ACTUATOR && passes_fence(deputy_epoch, n);
    raise(latest_cycle, COLD_START * n)
  }
}

/* move.pml models the disks that this waits for, and the nodes that learn of it late. */
#define knows_it_is_vacant(stayer) \
    (replicas[stayer].admitted == replicas[stayer].accepted.members && \
     (replicas[stayer].admitted >> 2 * MOVED & 3) == VACANT)
#define knows_of_exchange(stayer) (EXCHANGE && replicas[stayer].admitted != NOBODY && \
                                   names(replicas[stayer].admitted, MOVED, me.incarnation))
inline be_assigned() {
  d_step {
    SPARES && !is_assigned(process) &&
    (knows_it_is_vacant(after(MOVED, 1)) && knows_it_is_vacant(after(MOVED, 2)) ||
     knows_of_exchange(after(MOVED, 1)) || knows_of_exchange(after(MOVED, 2))) ->
    printf("%d is assigned\n", process);
    assigned = process
  }
}

/* A restart loses everything. The next sample is no older than any that was used so far. */
inline restart() {
  d_step {
    restarts < RESTARTS && me.incarnation < last_incarnation(index) ->
    printf("%d restarts\n", process);
    restarts++;
    me.incarnation++;
    me.joining = true;
    raise(me.floor, COLD_START * me.promised);
    me.promised = 0;
    me.admitted = NOBODY;
    me.horizon = 0;
    forget_endorsement();
    copy(me.accepted, blank);
    me.accepted.cycle = latest_cycle
  }
}

/* ---- The actuator. P1: one command a cycle, and none from a deposed leader. ---- */

inline obey(n) {
  assert(n > obeyed_cycle && this_epoch >= fence);
  obeyed_cycle = n;
  fence = this_epoch;
  for (i : 0 .. EPOCHS * CYCLES - 1) { /* dead frames again */
    commands[i] = commands[i] && passes_fence(fence, i % CYCLES + 1);
    deputy_commands[i] = deputy_commands[i] && passes_fence(i / CYCLES, i % CYCLES + 1)
  }
  skip
}

inline accept_command(n) {
  d_step {
    n <= CYCLES && command(n) && passes_fence(this_epoch, n) ->
    printf("the actuator obeys cycle %d of epoch %d\n", n, this_epoch);
    assert_descends(decided[n], obeyed);
    copy(obeyed, decided[n]);
    obey(n)
  }
}

/* A deputy deposes nobody: the fence never rejects a decided command for a cycle still to come. */
inline reject_at_fence(n) {
  d_step {
    n <= CYCLES && command(n) && n > obeyed_cycle && this_epoch < fence ->
    printf("the fence rejects cycle %d of epoch %d\n", n, this_epoch);
    assert(false)
  }
}

/* The actuator may accept any deputy's command, which covers whichever the code prefers. */
inline accept_deputy(n) {
  d_step {
    n <= CYCLES && deputy_command(this_epoch, n) && passes_fence(this_epoch, n) ->
    printf("the actuator obeys a deputy in cycle %d, of epoch %d\n", n, this_epoch);
    obey(n)
  }
}

/* ---- Everything that can happen, with a process for each replica in each epoch ---- */

#define in_any_cycle(rule) :: rule(1) :: rule(2) :: rule(3) :: rule(4)

/* A spare sends no promise to another instance of its own replica, so there these never run. */
#define with_spare(spare) :: take_lead(spare) :: learn_exchange(spare) \
                          :: cold_start(spare, third_index)
#define third_index (0 + 1 + 2 - index - MOVED)

proctype as_owner(byte process, index, this_epoch) {
  do
  :: take_lead(after(index, 1))
  :: take_lead(after(index, 2))
  :: learn_exchange(MOVED)
  :: cold_start(after(index, 1), after(index, 2))
#if SPARES
  with_spare(REPLICAS)
#endif
#if SPARES > 1
  with_spare((REPLICAS + 1))
#endif
#if FORCED
  :: cold_start(after(index, 1), after(index, 1))
  :: cold_start(after(index, 2), after(index, 2))
#endif
  in_any_cycle(lead)
  in_any_cycle(count_vote)
#if LATE_EXCHANGE
  in_any_cycle(count_resignation)
#endif
  in_any_cycle(accept_command)
#if HORIZON
  in_any_cycle(extend_horizon)
  in_any_cycle(accept_deputy)
  in_any_cycle(reject_at_fence)
#endif
  od
}

proctype as_follower(byte process, index, this_epoch) {
  do
  :: send_promise(this_epoch % REPLICAS)
#if SPARES
  :: send_promise(REPLICAS)
#endif
#if SPARES > 1
  :: send_promise((REPLICAS + 1))
#endif
  in_any_cycle(accept_proposal)
#if LATE_EXCHANGE
  in_any_cycle(resign)
#endif
  od
}

proctype in_any_epoch(byte process, index) {
  do
  :: restart()
  :: be_assigned()
#if ENDORSE
#define for_joiner(peer, joiner, n) :: endorse(joiner, n) :: count_endorsement(peer, joiner, n)
  for_joiner(after(index, 1), after(index, 2), 1) for_joiner(after(index, 1), after(index, 2), 2)
  for_joiner(after(index, 2), after(index, 1), 1) for_joiner(after(index, 2), after(index, 1), 2)
#endif
  in_any_cycle(act_as_deputy)
  od
}

init {
  byte process, this_epoch;
  atomic {
    for (this_epoch : 0 .. EPOCHS - 1) {
      for (process : 0 .. PROCESSES - 1) {
        if
        :: index_of(process) == this_epoch % REPLICAS ->
           run as_owner(process, index_of(process), this_epoch)
        :: else -> run as_follower(process, index_of(process), this_epoch)
        fi
      }
    }
    for (process : 0 .. PROCESSES - 1) {
      if
      :: process < REPLICAS -> me.horizon = HORIZON
      :: else -> me.incarnation = last_incarnation(MOVED) + 1 + process - REPLICAS;
                 me.joining = true; me.admitted = NOBODY
      fi;
      run in_any_epoch(process, index_of(process))
    }
  }
}
