/* One unit: three replicas that agree on a history, and the actuator that obeys it.
 *
 * The rules are those of src/core/unit/agreement.cpp and src/turbine/actuator.cpp. There is no clock:
 * whatever a rule allows may happen at any moment. A frame, once sent, may be taken at any later
 * time, again and again or never, which is loss, delay, reordering and duplication in one.
 * README.md gives the bounds, and what is left out.
 */

/* The bounds come from spec/check: EPOCHS (up to 6), CYCLES (up to 4) and RESTARTS. */
#ifndef HORIZON
#define HORIZON 0
#endif
#ifndef LEAD /* an order is in force this many cycles after the step that takes it */
#define LEAD HORIZON
#endif
#ifndef FORCED /* an engineer lets a unit be founded from two offers */
#define FORCED 0
#endif
#ifndef FOUNDING
#define FOUNDING FORCED
#endif
#ifndef ACTUATOR
#define ACTUATOR 0
#endif
#ifndef SPARES /* processes on other hosts, which stand for the seat MOVED while its holder lives */
#define SPARES 0
#endif
#ifndef MOVED
#define MOVED 2
#endif
#ifndef LAWS /* the configuration may change, and with it the control law */
#define LAWS 0
#endif

#define SEATS 3
#define PROCESSES (SEATS + SPARES)
#define after(seat, n) (((seat) + (n)) % SEATS)
#define seat_of(process) ((process) < SEATS -> (process) : MOVED)
#define last_life(seat) ((seat) == MOVED -> 2 - SPARES : 2) /* the spares have the rest */

/* A value stands for a ground state, and its history for the hash chain: an octal digit for each
 * cycle, which is 0 if no step ended there, and else one more than the epoch that took the step.
 * Every step takes a new order, so a digit stands for that order too. */
typedef Value {
  byte epoch;
  byte cycle;
  byte lives; /* two bits a seat: the incarnation that may vote */
  byte samples; /* the law's memory: a bit for each cycle that it ran in; bit 0 is a founding */
#if LAWS
  byte since; /* the cycle of the last change of configuration, or 0 */
  bit configured_law;
  bit running_law;
  byte laws; /* a bit for each cycle: the law that ran in it */
#endif
  short history
}
#define VACANT 3 /* as a life */
#define NOBODY 63 /* as lives */
#define FORGOTTEN 7 /* the digit of a cycle before the unit was last founded */
#define digit(value, cycle) ((value.history >> 3 * (cycle)) & 7)
#define with_life(lives, seat, life) ((lives) & ~(3 << 2 * (seat)) | (life) << 2 * (seat))
#define through(cycle) ((1 << (cycle) + 1) - 1)
#define digits_through(value, cycle) (value.history % (1 << 3 * ((cycle) + 1)))
#define is_founded(value) (digit(value, value.cycle) == FORGOTTEN)
#define outranks(a, b) (a.epoch > b.epoch || a.epoch == b.epoch && a.cycle > b.cycle)
#define same(a, b) (a.history == b.history && a.lives == b.lives)

typedef Replica {
  byte life;
  bool joining; /* it has restarted, and is no member yet */
  byte promised;
  byte floor; /* no earlier life promised more: epochs count cycles, and it knows the cycle */
  byte admitted; /* the lives in the last value that it knew decided, or that it founded */
  byte horizon; /* HORIZON past the newest cycle that it knows decided, or 0 if it knows none */
  Value accepted
}
typedef Proposal {
  bool sent;
  bool members_are_firm;
  byte base_lives;
  Value value
}
typedef Promise { /* or an Offer, of which only `latest` counts */
  bool sent;
  bool joining; /* it has no value */
  bool may_found;
  byte to; /* a process: only the one on that host has the link's key */
  byte life;
  byte latest;
  Value accepted
}

Replica replicas[PROCESSES]; /* three members at first, with cycle 0 decided and seat 0 leading */
Proposal proposals[EPOCHS * CYCLES];
Promise promises[EPOCHS * PROCESSES];
bool votes[EPOCHS * CYCLES];
bool commands[EPOCHS * CYCLES]; /* with two backers */
bool deputy_commands[EPOCHS * CYCLES];
byte holder = MOVED; /* the process that the newest assignment gives that seat */
byte fence, obeyed_cycle;
Value obeyed; /* the last that had two backers */

/* Known to no replica. */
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
#define names(lives, seat, life) true
#else
#define names(lives, seat, life) (with_life(lives, seat, life) == (lives))
#endif

#ifdef WITHOUT_FIRM_ADMISSION
#define admits(proposal) true
#else
#define admits(proposal) proposal.members_are_firm
#endif

#ifdef WITHOUT_VOUCHING
#define can_vouch true
#else
#define can_vouch has_firm_members
#endif

#ifdef WITHOUT_EPOCH_FLOOR
#define is_above_floor true
#else
#define is_above_floor (reign > me.floor)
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
#define forget_decision() me.horizon = (is_founded(me.accepted) -> 0 : me.horizon)
#endif

#ifdef WITHOUT_WITHDRAWAL
#define withdraws false
#else
#define withdraws FORCED /* a founding from three offers is safe without it */
#endif

#ifdef WITHOUT_HOST_KEYS
#define is_for_me(promise) promise.sent
#else
#define is_for_me(promise) (promise.sent && promise.to == process)
#endif

#ifdef WITHOUT_CANDIDACY
#define holds_seat(process) true
#else
#define holds_seat(process) (seat_of(process) != MOVED || (process) == holder)
#endif

#ifdef WITHOUT_HANDOVER
#define has_handed_over true
#else
#define has_handed_over (seat != MOVED)
#endif

#ifdef WITHOUT_EVICTION
#define stays(value) true
#else
#define stays(value) names(value.lives, seat, me.life)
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

/* Without a wait, it still offers the newest sample that anyone has had. */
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

#ifdef WITHOUT_WAIT_AFTER_FOUNDING
#define after_founding latest_cycle
#else
#define after_founding me.accepted.cycle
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

/* Both that decide a value hold their seats in it. With one history, that leaves out a displaced
 * holder from the step that moves its seat, and a candidate until the step that admits it. */
#define assert_is_holder() \
    assert(!SPARES || with_life(me.accepted.lives, seat, me.life) == me.accepted.lives)

/* A model in which little can happen breaks nothing. With NEVER set to one of these, the search
 * must find a run that gets this far. */
#define newcomer_leads (me.accepted.lives >> 2 * after(reign, 0) & 3)
#define unit_forms_anew (decided[1].cycle && digit(me.accepted, 1) == FORGOTTEN)
#define spare_leads (reign % SEATS == MOVED && \
                     names(me.accepted.lives, MOVED, replicas[SEATS].life))

/* Likewise for NEVER_LEADING: it adopts another's founding, and vouches for a newcomer at once. */
#define is_named_newcomer(other) (replicas[other].joining && \
                                  names(me.accepted.lives, other, replicas[other].life))
#define vouches_on_a_founding (is_founded(me.accepted) && \
                               has_firm_members && me.accepted.epoch % SEATS != seat && \
                               (is_named_newcomer(after(seat, 1)) || \
                                is_named_newcomer(after(seat, 2))))

/* Likewise for NEVER_DEPUTY. */
#define steps_from_an_adopted_value (me.accepted.epoch % SEATS != seat && n > me.accepted.cycle && \
                                     me.accepted.cycle + HORIZON > me.horizon)
#define serves_a_unit_formed_without_it (decided[CYCLES].samples & 1 && \
                                         !names(decided[CYCLES].lives, seat, me.life))
#define was_displaced (process == MOVED && holder != MOVED)

/* ---- Housekeeping ---- */

inline copy(to, from) {
  to.epoch = from.epoch; to.cycle = from.cycle; to.lives = from.lives;
  to.samples = from.samples; to.history = from.history
#if LAWS
  to.since = from.since; to.configured_law = from.configured_law;
  to.running_law = from.running_law; to.laws = from.laws
#endif
}

#define max(a, b) ((a) > (b) -> (a) : (b))
#define raise(number, to) number = max(number, to)
#define is_past(replica, value) (has_promised_above(replica, value.epoch) || \
                                 !replica.joining && !outranks(value, replica.accepted))
#define is_of_use_to(spare, proposal) \
    ((spare) >= SEATS && !is_past(replicas[spare], proposal.value) && \
     names(proposal.base_lives, MOVED, replicas[spare].life))
#define spares_may_accept(epoch, proposal) ((epoch) % SEATS != MOVED && \
    (is_of_use_to(PROCESSES - 1, proposal) || is_of_use_to(PROCESSES - 2, proposal)))

/* Frames that their receivers must refuse from now on would only tell equal states apart. */
inline drop_dead_frames() {
  for (i : 0 .. EPOCHS * CYCLES - 1) {
    if
    :: proposals[i].sent && is_past(replicas[after(i / CYCLES, 1)], proposals[i].value) &&
       is_past(replicas[after(i / CYCLES, 2)], proposals[i].value) &&
       !spares_may_accept(i / CYCLES, proposals[i]) ->
       proposals[i].sent = false; proposals[i].members_are_firm = false;
       proposals[i].base_lives = 0; copy(proposals[i].value, blank)
    :: else
    fi;
    votes[i] = votes[i] && (SPARES && i / CYCLES % SEATS == MOVED ||
                            replicas[i / CYCLES % SEATS].accepted.epoch <= i / CYCLES &&
                            replicas[i / CYCLES % SEATS].horizon <= i % CYCLES + HORIZON)
  }
  for (i : 0 .. EPOCHS * PROCESSES - 1) {
    if
    :: promises[i].sent && replicas[promises[i].to].promised >= i / PROCESSES ->
       promises[i].sent = false; promises[i].joining = false; promises[i].may_found = false;
       promises[i].to = 0; promises[i].life = 0; promises[i].latest = 0;
       copy(promises[i].accepted, blank)
    :: else
    fi
  }
  skip
}

/* ---- A replica. `process`, `seat` and `reign`, an epoch, are those of the caller. ---- */

#define me replicas[process]
#define proposal(n) proposals[reign * CYCLES + n - 1]
#define vote(n) votes[reign * CYCLES + n - 1]
#define command(n) commands[reign * CYCLES + n - 1]
#define deputy_command(epoch, n) deputy_commands[epoch * CYCLES + n - 1]
#define promise(from) promises[reign * PROCESSES + from]
#define is_founding (me.accepted.cycle == 0 || is_founded(me.accepted))

#define has_firm_members (me.accepted.lives == me.admitted)

/* A vote tells it that a decided value had these members. It may never come. */
#define keeps_members_of(n) (decided[n].cycle && decided[n].lives == me.accepted.lives && \
                             decided[n].history == digits_through(me.accepted, n))
inline count_vote(n) {
  d_step {
    !me.joining && !has_firm_members && keeps_members_of(n) ->
    printf("%d learns that cycle %d is decided\n", process, n);
    me.admitted = me.accepted.lives
  }
}

/* It may have proposed later cycles since, so it cannot check the hash. */
inline extend_horizon(n) {
  d_step {
    n <= CYCLES && vote(n) && !me.joining && me.accepted.epoch == reign ->
    printf("%d counts a vote for cycle %d\n", process, n);
    raise(me.horizon, n + HORIZON);
    drop_dead_frames()
  }
}

/* A replica that takes part in a decision gives up its claim to found the unit. */
inline withdraw_founding_claim() {
  for (i : 0 .. EPOCHS * PROCESSES - 1) {
    promises[i].may_found = promises[i].may_found && !(withdraws && promises[i].to == process)
  }
}

/* The leader has accepted it already, so this decides it. */
inline consider(n) {
  d_step {
    n <= CYCLES && proposal(n).sent && !is_past(me, proposal(n).value) &&
    names(proposal(n).base_lives, seat, me.life) && stays(proposal(n).value) &&
    (!me.joining || admits(proposal(n))) ->
    printf("%d accepts cycle %d in epoch %d\n", process, n, reign);
    me.promised = reign;
    me.joining = false;
    copy(me.accepted, proposal(n).value);
    me.admitted = me.accepted.lives;
    decide(me.accepted);
    assert_is_holder();
    me.horizon = (HORIZON -> n + HORIZON : 0);
    vote(n) = HORIZON > 0;
    command(n) = ACTUATOR && passes_fence(fence, n);
    withdraw_founding_claim();
#ifdef NEVER
    assert(!NEVER);
#endif
    drop_dead_frames()
  }
}

/* A new formation begins after every cycle that a deputy of the old one may still command. */
#define latest_to_offer (me.joining -> after_first_sample : \
                         (is_founded(me.accepted) -> after_founding : after_value))

/* A claim binds nobody, so every epoch is taken as claimed, and as vouching for any newcomer. */
inline grant(claimant) {
  d_step {
    reign > me.promised && seat_of(claimant) == reign % SEATS ->
    printf("%d promises epoch %d to %d\n", process, reign, claimant);
    me.promised = reign;
    promise(process).sent = true;
    promise(process).to = claimant;
    promise(process).joining = me.joining;
    promise(process).may_found = FOUNDING && (!me.joining || is_above_floor) &&
                                 (process < SEATS || holds_seat(process));
    promise(process).life = me.life;
    promise(process).latest = FOUNDING * latest_to_offer;
    copy(promise(process).accepted, me.accepted);
    drop_dead_frames()
  }
}

#define is_later(theirs) (!theirs.joining && outranks(theirs.accepted, me.accepted))
#define later_lives(theirs) (is_later(theirs) -> theirs.accepted.lives : me.accepted.lives)

inline take_lead(from) {
  d_step {
    reign > me.promised && is_for_me(promise(from)) && !me.joining &&
    (!promise(from).joining || can_vouch) &&
    names(later_lives(promise(from)), seat_of(from), promise(from).life) &&
    names(later_lives(promise(from)), seat, me.life) ->
    printf("%d leads epoch %d, on the promise of %d\n", process, reign, from);
    me.promised = reign;
    if
    :: is_later(promise(from)) -> copy(me.accepted, promise(from).accepted); forget_decision()
    :: else
    fi;
#ifdef NEVER_LEADING
    assert(!NEVER_LEADING);
#endif
    drop_dead_frames()
  }
}

/* An offer may come from a holder that knows nothing of its move. The founding carries that on. */
#define life_to_name(from) (holds_seat(from) -> promise(from).life : VACANT)

/* From the offers of a and b. They are the same seat if the third is left out. */
inline found(a, b) {
  d_step {
    reign > me.promised && is_for_me(promise(a)) && is_for_me(promise(b)) &&
    promise(a).may_found && promise(b).may_found && is_above_floor && holds_seat(process) &&
    latest_to_offer <= CYCLES && promise(a).latest <= CYCLES && promise(b).latest <= CYCLES ->
    me.accepted.cycle = latest_to_offer;
    raise(me.accepted.cycle, promise(a).latest);
    raise(me.accepted.cycle, promise(b).latest);
    printf("%d founds the unit anew in epoch %d after cycle %d, with %d and %d\n", process, reign,
           me.accepted.cycle, a, b);
    me.promised = reign;
    me.joining = false;
    me.accepted.epoch = reign;
    me.accepted.lives = with_life(NOBODY, seat, me.life);
    me.accepted.lives = with_life(me.accepted.lives, seat_of(a), life_to_name(a));
    me.accepted.lives = with_life(me.accepted.lives, seat_of(b), life_to_name(b));
    me.admitted = me.accepted.lives;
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

/* Any life that ever asked to join, even one that has died since. */
#define process_of(seat, life) (life > last_life(seat) -> SEATS + life - last_life(seat) - 1 : seat)
#define has_asked(seat, n) (replicas[process_of(seat, n)].life >= n && \
                            holds_seat(process_of(seat, n)))
#define may_admit(other, n) :: has_firm_members && has_asked(other, n) -> \
                               me.accepted.lives = with_life(me.accepted.lives, other, n)

/* Steps to cycle n, or proposes again what the last leader made of it. */
inline lead(n) {
  atomic {
    n <= CYCLES && !me.joining && me.promised == reign &&
    (n > me.accepted.cycle ||
     n == me.accepted.cycle && me.accepted.epoch != reign && !is_founding) ->
    proposal(n).members_are_firm = has_firm_members;
    proposal(n).base_lives = me.accepted.lives;
    if
    :: n > me.accepted.cycle ->
       if
       may_admit(after(seat, 1), 1) may_admit(after(seat, 1), 2)
       may_admit(after(seat, 2), 1) may_admit(after(seat, 2), 2)
       :: SPARES && has_firm_members && has_handed_over ->
          me.accepted.lives = with_life(me.accepted.lives, MOVED, VACANT)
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
       me.accepted.history = me.accepted.history | reign + 1 << 3 * n
    :: else
    fi;
    d_step {
      me.accepted.epoch = reign;
      me.accepted.cycle = n;
      printf("%d proposes cycle %d in epoch %d: history %o, lives %d %d %d\n", process, n, reign,
             me.accepted.history >> 3, me.accepted.lives & 3, me.accepted.lives >> 2 & 3,
             me.accepted.lives >> 4);
      assert_is_holder();
      proposal(n).sent = true;
      copy(proposal(n).value, me.accepted);
      raise(latest_cycle, FOUNDING * n);
      withdraw_founding_claim();
      drop_dead_frames()
    }
  }
}

/* It commands alone, from a copy of the value that it has accepted, decided or not. */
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
    raise(latest_cycle, FOUNDING * n)
  }
}

/* move.pml has the disks that this waits for, and the nodes that hear of it late. */
#define knows_of_vacancy(stayer) (replicas[stayer].admitted == replicas[stayer].accepted.lives && \
                                  (replicas[stayer].admitted >> 2 * MOVED & 3) == VACANT)
inline be_announced() {
  d_step {
    SPARES && !holds_seat(process) && knows_of_vacancy(after(MOVED, 1)) &&
    knows_of_vacancy(after(MOVED, 2)) ->
    printf("%d is given its seat\n", process);
    holder = process
  }
}

/* It forgets all, but will hear a sample, which is no older than any that was used so far. */
inline restart() {
  d_step {
    restarts < RESTARTS && me.life < last_life(seat) ->
    printf("%d restarts\n", process);
    restarts++;
    me.life++;
    me.joining = true;
    raise(me.floor, FOUNDING * me.promised);
    me.promised = 0;
    me.admitted = NOBODY;
    me.horizon = 0;
    copy(me.accepted, blank);
    me.accepted.cycle = latest_cycle
  }
}

/* ---- The actuator. P1: one command a cycle, and none from a deposed leader. ---- */

inline obey(n) {
  assert(n > obeyed_cycle && reign >= fence);
  obeyed_cycle = n;
  fence = reign;
  for (i : 0 .. EPOCHS * CYCLES - 1) { /* dead frames again */
    commands[i] = commands[i] && passes_fence(fence, i % CYCLES + 1);
    deputy_commands[i] = deputy_commands[i] && passes_fence(i / CYCLES, i % CYCLES + 1)
  }
  skip
}

inline judge(n) {
  d_step {
    n <= CYCLES && command(n) && passes_fence(reign, n) ->
    printf("the actuator obeys cycle %d of epoch %d\n", n, reign);
    assert_descends(decided[n], obeyed);
    copy(obeyed, decided[n]);
    obey(n)
  }
}

/* A deputy deposes nobody: the fence never bars what is decided for a cycle still to come. */
inline bar(n) {
  d_step {
    n <= CYCLES && command(n) && n > obeyed_cycle && reign < fence ->
    printf("the fence bars cycle %d of epoch %d\n", n, reign);
    assert(false)
  }
}

/* It may take any deputy's command, which covers whichever the code prefers. */
inline judge_deputy(n) {
  d_step {
    n <= CYCLES && deputy_command(reign, n) && passes_fence(reign, n) ->
    printf("the actuator obeys a deputy in cycle %d, of epoch %d\n", n, reign);
    obey(n)
  }
}

/* ---- Everything that can happen, with a process for each seat in each epoch ---- */

#define in_any_cycle(rule) :: rule(1) :: rule(2) :: rule(3) :: rule(4)

/* A spare promises nothing to its own seat, so there these never run. */
#define with_spare(spare) :: take_lead(spare) :: found(spare, third_seat)
#define third_seat (0 + 1 + 2 - seat - MOVED)

proctype as_owner(byte process, seat, reign) {
  do
  :: take_lead(after(seat, 1))
  :: take_lead(after(seat, 2))
  :: found(after(seat, 1), after(seat, 2))
#if SPARES
  with_spare(SEATS)
#endif
#if SPARES > 1
  with_spare((SEATS + 1))
#endif
#if FORCED
  :: found(after(seat, 1), after(seat, 1))
  :: found(after(seat, 2), after(seat, 2))
#endif
  in_any_cycle(lead)
  in_any_cycle(count_vote)
  in_any_cycle(judge)
#if HORIZON
  in_any_cycle(extend_horizon)
  in_any_cycle(judge_deputy)
  in_any_cycle(bar)
#endif
  od
}

proctype as_follower(byte process, seat, reign) {
  do
  :: grant(reign % SEATS)
#if SPARES
  :: grant(SEATS)
#endif
#if SPARES > 1
  :: grant((SEATS + 1))
#endif
  in_any_cycle(consider)
  od
}

proctype in_any_epoch(byte process, seat) {
  do
  :: restart()
  :: be_announced()
  in_any_cycle(act_as_deputy)
  od
}

init {
  byte process, reign;
  atomic {
    for (reign : 0 .. EPOCHS - 1) {
      for (process : 0 .. PROCESSES - 1) {
        if
        :: seat_of(process) == reign % SEATS -> run as_owner(process, seat_of(process), reign)
        :: else -> run as_follower(process, seat_of(process), reign)
        fi
      }
    }
    for (process : 0 .. PROCESSES - 1) {
      if
      :: process < SEATS -> me.horizon = HORIZON
      :: else -> me.life = last_life(MOVED) + 1 + process - SEATS; me.joining = true;
                 me.admitted = NOBODY
      fi;
      run in_any_epoch(process, seat_of(process))
    }
  }
}
