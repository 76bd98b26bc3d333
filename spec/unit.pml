/* One unit: three replicas that agree on a history, and the actuator that obeys it.
 *
 * The rules are those of src/unit/agreement.cpp and src/turbine/actuator.cpp. There is no clock:
 * whatever a rule allows may happen at any moment. A frame, once sent, may be taken at any later
 * time, again and again or never, which is loss, delay, reordering and duplication in one.
 * README.md gives the bounds, and what is left out.
 */

/* The bounds come from spec/check: EPOCHS (up to 6), CYCLES (up to 4) and RESTARTS. */
#ifndef FOUNDING
#define FOUNDING 0
#endif
#ifndef ACTUATOR
#define ACTUATOR 0
#endif

#define SEATS 3
#define after(seat, n) (((seat) + (n)) % SEATS)

/* A value stands for a ground state, and its history for the hash chain: an octal digit for each
 * cycle, which is 0 if the cycle was skipped, and else one more than the epoch that stepped it. */
typedef Value {
  byte epoch;
  byte cycle;
  byte lives; /* two bits a seat: the incarnation that may vote */
  short history
}
#define NOBODY 63 /* as lives */
#define FORGOTTEN 7 /* the digit of a cycle before the unit was last founded */
#define digit(value, cycle) ((value.history >> 3 * (cycle)) & 7)
#define with_life(lives, seat, life) ((lives) & ~(3 << 2 * (seat)) | (life) << 2 * (seat))
#define outranks(a, b) (a.epoch > b.epoch || a.epoch == b.epoch && a.cycle > b.cycle)
#define same(a, b) (a.history == b.history && a.lives == b.lives)

typedef Replica {
  byte life;
  bool joining; /* it has restarted, and is no member yet */
  byte promised;
  byte floor; /* no earlier life promised more: epochs count cycles, and it knows the cycle */
  byte admitted; /* the lives in the last value that it knew decided, or that it founded */
  Value accepted
}
typedef Proposal {
  bool sent;
  bool members_are_firm;
  byte base_lives;
  Value value
}
typedef Promise { /* or an Offer, of whose value only the cycle counts */
  bool sent;
  bool joining; /* it has no value */
  bool may_found;
  byte life;
  Value accepted
}

Replica replicas[SEATS]; /* all members at first, with seat 0 leading under epoch 0 */
Proposal proposals[EPOCHS * CYCLES];
Promise promises[EPOCHS * SEATS];
bool commands[EPOCHS * CYCLES];
Value obeyed; /* last, by the actuator; its epoch is the fence */

/* Known to no replica. */
Value decided[5];
byte latest_cycle; /* that has been proposed */
byte restarts;

hidden Value blank;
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
#define passes_fence(its_epoch, its_cycle) (its_cycle > obeyed.cycle && its_epoch >= obeyed.epoch)
#endif

/* ---- What must hold ---- */

inline assert_descends(later, earlier) {
  for (j : 1 .. earlier.cycle) {
    assert(digit(later, j) == digit(earlier, j) || digit(later, j) == FORGOTTEN)
  }
}

/* P2 and P7: a cycle has one decided value at most, and all lie on one history. */
inline decide(value) {
  for (i : 1 .. CYCLES) {
    if
    :: decided[i].cycle && i < value.cycle -> assert_descends(value, decided[i])
    :: decided[i].cycle && i > value.cycle -> assert_descends(decided[i], value)
    :: decided[i].cycle && i == value.cycle -> assert(same(decided[i], value))
    :: else
    fi
  }
  copy(decided[value.cycle], value);
  decided[value.cycle].epoch = 0
}

/* A model in which little can happen breaks nothing. With NEVER set to one of these, the search
 * must find a run that gets this far. */
#define newcomer_leads (me.accepted.lives >> 2 * after(reign, 0) & 3)
#define unit_forms_anew (decided[1].cycle && digit(me.accepted, 1) == FORGOTTEN)

/* Likewise for NEVER_LEADING: it adopts another's founding, and vouches for a newcomer at once. */
#define is_named_newcomer(other) (replicas[other].joining && \
                                  names(me.accepted.lives, other, replicas[other].life))
#define vouches_on_a_founding (digit(me.accepted, me.accepted.cycle) == FORGOTTEN && \
                               has_firm_members && me.accepted.epoch % SEATS != seat && \
                               (is_named_newcomer(after(seat, 1)) || \
                                is_named_newcomer(after(seat, 2))))

/* ---- Housekeeping ---- */

inline copy(to, from) {
  to.epoch = from.epoch; to.cycle = from.cycle; to.lives = from.lives; to.history = from.history
}

#define raise(number, to) number = ((to) > number -> (to) : number)
#define is_past(replica, value) (has_promised_above(replica, value.epoch) || \
                                 !replica.joining && !outranks(value, replica.accepted))

/* Frames that their receivers must refuse from now on would only tell equal states apart. */
inline drop_dead_frames() {
  for (i : 0 .. EPOCHS * CYCLES - 1) {
    if
    :: proposals[i].sent && is_past(replicas[after(i / CYCLES, 1)], proposals[i].value) &&
       is_past(replicas[after(i / CYCLES, 2)], proposals[i].value) ->
       proposals[i].sent = false; proposals[i].members_are_firm = false;
       proposals[i].base_lives = 0; copy(proposals[i].value, blank)
    :: else
    fi
  }
  for (i : 0 .. EPOCHS * SEATS - 1) {
    if
    :: promises[i].sent && replicas[i / SEATS % SEATS].promised >= i / SEATS ->
       promises[i].sent = false; promises[i].joining = false; promises[i].may_found = false;
       promises[i].life = 0; copy(promises[i].accepted, blank)
    :: else
    fi
  }
  skip
}

/* ---- A replica. `seat` and `reign`, an epoch, are those of the calling process. ---- */

#define me replicas[seat]
#define proposal(n) proposals[reign * CYCLES + n - 1]
#define command(n) commands[reign * CYCLES + n - 1]
#define promise(from) promises[reign * SEATS + from]
#define is_founding (me.accepted.cycle == 0 || digit(me.accepted, me.accepted.cycle) == FORGOTTEN)

#define has_firm_members (me.accepted.lives == me.admitted)

/* A vote tells it that a decided value had these members. It may never come. */
#define keeps_members_of(n) (decided[n].cycle && decided[n].lives == me.accepted.lives && \
                             decided[n].history == me.accepted.history % (1 << 3 * (n + 1)))
inline count_vote(n) {
  d_step {
    !me.joining && !has_firm_members && keeps_members_of(n) ->
    printf("%d learns that cycle %d is decided\n", seat, n);
    me.admitted = me.accepted.lives
  }
}

/* The leader has accepted it already, so this decides it. */
inline consider(n) {
  d_step {
    n <= CYCLES && proposal(n).sent && !is_past(me, proposal(n).value) &&
    names(proposal(n).base_lives, seat, me.life) && names(proposal(n).value.lives, seat, me.life) &&
    (!me.joining || admits(proposal(n))) ->
    printf("%d accepts cycle %d in epoch %d\n", seat, n, reign);
    me.promised = reign;
    me.joining = false;
    copy(me.accepted, proposal(n).value);
    me.admitted = me.accepted.lives;
    decide(me.accepted);
    command(n) = ACTUATOR;
#ifdef NEVER
    assert(!NEVER);
#endif
    drop_dead_frames()
  }
}

/* A claim binds nobody, so every epoch is taken as claimed, and as vouching for any newcomer. */
inline grant() {
  d_step {
    reign > me.promised ->
    printf("%d promises epoch %d\n", seat, reign);
    me.promised = reign;
    promise(seat).sent = true;
    promise(seat).joining = me.joining;
    promise(seat).may_found = FOUNDING && (!me.joining || is_above_floor);
    promise(seat).life = me.life;
    copy(promise(seat).accepted, me.accepted);
    drop_dead_frames()
  }
}

#define is_later(theirs) (!theirs.joining && outranks(theirs.accepted, me.accepted))
#define later_lives(theirs) (is_later(theirs) -> theirs.accepted.lives : me.accepted.lives)

inline take_lead(from) {
  d_step {
    reign > me.promised && promise(from).sent && !me.joining &&
    (!promise(from).joining || can_vouch) &&
    names(later_lives(promise(from)), from, promise(from).life) &&
    names(later_lives(promise(from)), seat, me.life) ->
    printf("%d leads epoch %d, on the promise of %d\n", seat, reign, from);
    me.promised = reign;
    if
    :: is_later(promise(from)) -> copy(me.accepted, promise(from).accepted)
    :: else
    fi;
#ifdef NEVER_LEADING
    assert(!NEVER_LEADING);
#endif
    drop_dead_frames()
  }
}

inline found(a, b) {
  d_step {
    reign > me.promised && promise(a).may_found && promise(b).may_found && is_above_floor ->
    printf("%d founds the unit anew in epoch %d\n", seat, reign);
    me.promised = reign;
    me.joining = false;
    me.accepted.epoch = reign;
    raise(me.accepted.cycle, promise(a).accepted.cycle);
    raise(me.accepted.cycle, promise(b).accepted.cycle);
    me.accepted.lives = me.life << 2 * seat | promise(a).life << 2 * a | promise(b).life << 2 * b;
    me.admitted = me.accepted.lives;
    me.accepted.history = (1 << 3 * me.accepted.cycle) - 1 << 3;
    drop_dead_frames()
  }
}

/* Any life that ever asked to join, even one that has died since. */
#define may_admit(other, n) :: has_firm_members && replicas[other].life >= n -> \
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
       :: true
       fi;
       me.accepted.history = me.accepted.history | reign + 1 << 3 * n
    :: else
    fi;
    d_step {
      me.accepted.epoch = reign;
      me.accepted.cycle = n;
      printf("%d proposes cycle %d in epoch %d: history %o, lives %d %d %d\n", seat, n, reign,
             me.accepted.history >> 3, me.accepted.lives & 3, me.accepted.lives >> 2 & 3,
             me.accepted.lives >> 4);
      proposal(n).sent = true;
      copy(proposal(n).value, me.accepted);
      raise(latest_cycle, FOUNDING * n);
      drop_dead_frames()
    }
  }
}

/* It forgets all, but will hear a sample, which is no older than any cycle proposed so far. */
inline restart() {
  d_step {
    restarts < RESTARTS && me.life < 2 ->
    printf("%d restarts\n", seat);
    restarts++;
    me.life++;
    me.joining = true;
    raise(me.floor, FOUNDING * me.promised);
    me.promised = 0;
    me.admitted = NOBODY;
    copy(me.accepted, blank);
    me.accepted.cycle = latest_cycle
  }
}

/* ---- The actuator. P1: one command a cycle, and none from a deposed leader. ---- */

inline judge(n) {
  d_step {
    n <= CYCLES && command(n) && passes_fence(reign, n) ->
    printf("the actuator obeys cycle %d of epoch %d\n", n, reign);
    assert(n > obeyed.cycle && reign >= obeyed.epoch);
    assert_descends(decided[n], obeyed);
    copy(obeyed, decided[n]);
    obeyed.epoch = reign
  }
}

/* ---- Everything that can happen, with a process for each seat in each epoch ---- */

#define in_any_cycle(rule) :: rule(1) :: rule(2) :: rule(3) :: rule(4)

proctype as_owner(byte seat, reign) {
  do
  :: take_lead(after(seat, 1))
  :: take_lead(after(seat, 2))
  :: found(after(seat, 1), after(seat, 2))
  in_any_cycle(lead)
  in_any_cycle(count_vote)
  in_any_cycle(judge)
  od
}

proctype as_follower(byte seat, reign) {
  do
  :: grant()
  in_any_cycle(consider)
  od
}

proctype crashing(byte seat) {
  do
  :: restart()
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. EPOCHS - 1) {
      run as_owner(after(n, 0), n);
      run as_follower(after(n, 1), n);
      run as_follower(after(n, 2), n)
    }
    for (n : 0 .. SEATS - 1) { run crashing(n) }
  }
}
