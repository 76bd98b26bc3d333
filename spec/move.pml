/* A seat moves to another host: the disks, the assignments, and cold starts in between.
 *
 * Agreement is taken from unit.pml. Here it is one step, which any two members can take. What is
 * left to go wrong is who is a member, and which three disks a cold start reads. A disk may lag
 * without limit, and one may be lost or go back to an earlier record.
 *
 * A process may act on anything that it could have heard, so a restart only takes choices away. A
 * power cut is therefore just a cold start from the disks alone, which may come at any moment.
 */

/* The bounds come from spec/check: MOVES and FOUNDINGS. */
#ifndef SPARES
#define SPARES 1
#endif
#ifndef LAST_SEAT /* for which the second spare stands; with 2, the spares compete */
#define LAST_SEAT 2
#endif

/* Hosts 0, 1 and 2 are planned for those seats, and host 3 stands for seat 2. Sets are masks. */
#define HOSTS (3 + SPARES)
#define PLAN 7
#define seat_of(host) ((host) < 3 -> (host) : ((host) == 3 -> 2 : LAST_SEAT))
#define on_seat(seat) (1 << (seat) | ((seat) == 2) << 3 | ((seat) == LAST_SEAT) << 4)
#define has(set, n) ((set) >> (n) & 1)
#define has_seat(set, seat) (((set) & on_seat(seat)) != 0)
#define seats_in(set) (has_seat(set, 0) + has_seat(set, 1) + has_seat(set, 2))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Books and configurations are numbered as they are decided, which is the order of their versions
 * and of their `since`. Number 0 is the plan's, and is what an empty disk holds. */
typedef Book {
  bool has_setpoint; /* one is enough: if any can be lost, this one can */
  byte configuration;
  byte assignment /* whoever has this book has had a header with this one, or a newer */
}
typedef Configuration {
  byte hosts;
  byte stayers; /* the two that the move left in place */
  /* A vote may arrive after the disk that it speaks of is lost. So these only grow. */
  byte saved_in_book;
  byte saved_as_assignment
}
typedef Disk {
  byte book;
  byte assignment /* the announced configuration that its links follow */
}

Book books[2 + MOVES + FOUNDINGS];
Configuration configurations[1 + MOVES + FOUNDINGS];
Disk disks[HOSTS];
byte head, newest_configuration;
byte members = PLAN; /* the hosts whose present life the decided state names */
bool is_vacant; /* it names no life for the seat that moved last */
byte announced = 1; /* every assignment that a header has carried; any may yet reach any node */

/* The open claim to found the unit: who has offered, their best book, and their assignment. */
byte offered, best, claimed_under;

/* Known to no replica. */
byte answered; /* the hosts that have told a gateway that the setpoint is on their disk */
byte moves, foundings;
bool disk_lost, learnt_late;

#define disk disks[host]
#define configured books[head].configuration
#define on_disk configurations[disk.assignment]
#define current configurations[configured]
#define both_have(saved, n) (configurations[n].saved == configurations[n].stayers)

/* ---- The rules that a variant leaves out, to show that each is needed ---- */

#ifdef WITHOUT_SAVED_CONFIGURATION
#define may_announce(n) has(configurations[n].saved_in_book, host)
#else
#define may_announce(n) both_have(saved_in_book, n)
#endif

#ifdef WITHOUT_SEPARATE_ASSIGNMENT
#define assignment_at_start books[disk.book].configuration
#else
#define assignment_at_start disk.assignment
#endif

#ifdef WITHOUT_HOST_CHECK
#define may_hold_seat true
#else
#define may_hold_seat has(current.hosts, host)
#endif

#ifdef WITHOUT_SAVED_ASSIGNMENT
#define may_fill_vacancy has(announced, configured)
#else
#define may_fill_vacancy both_have(saved_as_assignment, configured)
#endif

#ifdef WITHOUT_FINISHING
#define may_move_again true
#else
#define may_move_again has(announced, configured)
#endif

#ifdef WITHOUT_ONE_RECORD
#define saved_with(book) 0
#else
#define saved_with(book) books[book].assignment
#endif

#ifdef WITHOUT_SAVING_TO_OFFER
#define may_offer_under(n) (n >= disk.assignment && has(announced, n))
#else
#define may_offer_under(n) (n == disk.assignment)
#endif

#ifdef WITHOUT_FRESH_OFFERS
#define may_count_offer_under(n) (!offered || n >= claimed_under)
#else
#define may_count_offer_under(n) (!offered || n == claimed_under)
#endif

#ifdef WITHOUT_ROLLING_FORWARD
#define keep_configuration() configure(members, 0); announced = announced | 1 << configured
#else
#define keep_configuration() skip
#endif

/* A follower cannot accept after its offer, but the one leader could still count a vote. */
#ifdef WITHOUT_FINAL_OFFER
#define may_learn (!has(offered, host) || !learnt_late)
#else
#define may_learn (!has(offered, host))
#endif

/* ---- What must hold ---- */

inline check() {
  answered = (seats_in(answered) < 2 -> answered : PLAN); /* who it was no longer matters */
  /* P3: a setpoint that two seats have acknowledged is in the decided state. */
  assert(seats_in(answered) < 2 || books[head].has_setpoint);
#ifndef ONLY_SETPOINTS
  /* Neither a displaced holder nor a candidate is a member, and so neither counts. */
  assert((members & ~current.hosts) == 0);
  /* No assignment is taken back: links can always follow the decided state. */
  assert(announced >> configured <= 1);
#endif
}

/* A model in which little can happen breaks nothing. With NEVER set to this, the search
 * must find a cold start that gets this far. */
#define only_a_spare_has_the_setpoint (answered == PLAN && has(members, 3) && \
                                       !books[max(disks[0].book, disks[1].book)].has_setpoint)

/* ---- Housekeeping ---- */

inline withdraw_claim() { offered = 0; best = 0; claimed_under = 0 }

/* Whatever is decided outranks an open claim, or the claim would have prevented it. */
inline decide_book(from, under) {
  books[head + 1].has_setpoint = books[from].has_setpoint;
  books[head + 1].configuration = books[from].configuration;
  books[head + 1].assignment = max(books[from].assignment, under);
  head++;
  withdraw_claim()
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
    seats_in(members) >= 2 ->
    decide_book(head, 0);
    printf("the setpoint is decided, in book %d\n", head);
    books[head].has_setpoint = true
  }
}

#define other_members (members & ~on_seat(seat_of(host)))

inline move_here() {
  d_step {
    moves < MOVES && !has(current.hosts, host) && seats_in(other_members) == 2 && may_move_again ->
    moves++;
    members = other_members;
    is_vacant = true;
    decide_book(head, has(announced, configured) * configured);
    configure(members | 1 << host, members);
    printf("the move of seat %d to %d is decided, in book %d\n", seat_of(host), host, head)
  }
}

inline admit() {
  d_step {
    seats_in(members) == 2 && other_members == members && may_hold_seat &&
    (!is_vacant || !has(current.hosts, host) || may_fill_vacancy) ->
    printf("%d is admitted\n", host);
    members = members | 1 << host;
    is_vacant = is_vacant && !has(current.hosts, host);
    withdraw_claim();
    check()
  }
}

/* ---- One process ---- */

inline write_assignment(n) {
  disk.assignment = max(disk.assignment, n);
  on_disk.saved_as_assignment = on_disk.saved_as_assignment | 1 << host & on_disk.stayers
}

inline save_book() {
  d_step {
    has(members, host) && disk.book != head && may_learn ->
    printf("%d saves book %d\n", host, head);
    learnt_late = learnt_late || has(offered, host);
    disk.book = head;
    write_assignment(saved_with(head));
    current.saved_in_book = current.saved_in_book | 1 << host & current.stayers;
    answered = answered | books[head].has_setpoint << host;
    check()
  }
}

/* It need not lead, or even be a member any more. */
inline announce(n) {
  d_step {
    n <= newest_configuration && has(configurations[n].stayers, host) && !has(announced, n) &&
    may_announce(n) ->
    printf("%d announces assignment %d\n", host, n);
    announced = announced | 1 << n;
    check()
  }
}

/* It may have come from any node. A displaced holder never hears of it, which is the worse case. */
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
    !disk_lost && disk.book + disk.assignment > 0 ->
    disk_lost = true;
    members = members & ~(1 << host);
    do
    :: disk.book > 0 -> disk.book--
    :: disk.assignment > 0 -> disk.assignment--
    :: has(announced, disk.assignment) && disk.assignment >= saved_with(disk.book) -> break
    od;
    printf("%d restarts, with its disk back at book %d and assignment %d\n", host, disk.book,
           disk.assignment)
  }
}

/* ---- A cold start. It may begin at any time, whether it is needed or not. ---- */

/* The claim's header and the offer's bring founder and offerer to one assignment. */
inline offer_under(n) {
  d_step {
    !has_seat(offered, seat_of(host)) && may_offer_under(n) && may_count_offer_under(n) &&
    has(configurations[n].hosts, host) ->
    printf("%d offers book %d under assignment %d\n", host, disk.book, n);
    offered = offered | 1 << host;
    best = max(best, disk.book);
    claimed_under = n
  }
}

inline found() {
  atomic {
    seats_in(offered) == 3 ->
#ifndef ONLY_SETPOINTS
    /* P2: a member that has promised nothing could keep the old formation going beside the new. */
    assert((members & ~offered) == 0);
#endif
    if
    /* A member's offer may be newer than its disk. */
    :: members & offered && claimed_under >= saved_with(head) -> best = head
    :: true
    fi;
    d_step {
      printf("the unit is founded on book %d, as book %d\n", best, head + 1);
      foundings++;
      members = offered;
      decide_book(best, claimed_under);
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
proctype on_host(byte host) provided (foundings < FOUNDINGS) {
  do
  :: move_here()
  :: admit()
  :: save_book()
  :: restart()
  :: lose_disk()
  under_any_assignment(announce)
  under_any_assignment(save_assignment)
  under_any_assignment(offer_under)
  od
}

active proctype founder() {
  do
  :: found()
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
