/* How one run of a unit's log hands over to the next, through restarts, power cuts, a lost disk,
 * forced starts and moves: the rules of src/core/unit/base_search.cpp and reconfiguration.cpp.
 * log.pml shows that a run is one sequence of states, so here it is just its newest state and its
 * newest obeyed one. See README.md.
 *
 * The turbine has no disk. A run takes the lowest number that its reporters allow, and may look for
 * its base under any assignment that any node has ever adopted. Any set of replicas restarts before
 * each run, so a power cut is one of the cases. One order stands for all, a stop or a lock too.
 *
 * Steps that nobody can tell apart are merged. A replica that steps after its run has ended could
 * as well have done so just before, since nobody sees that until it reports. One that restarts
 * within a run could as well have lagged, and restarted at the end. So too it hears of an assignment
 * only as it reports, and all reports are read at the moment of the base.
 *
 * Each WITHOUT_ macro removes one rule, and the search must then lose the acknowledged order. */
#ifndef RUNS
#define RUNS 2    /* after the first; at most 6 */
#endif
#ifndef MOVES
#define MOVES 0   /* begun; at most 2. Each may be finished or abandoned */
#endif
#ifndef SPARES
#define SPARES MOVES  /* replica 0 moves between hosts 0 and 3, and replica 1 between 1 and 4 */
#endif
#ifndef LOST
#define LOST 0    /* disks that are emptied */
#endif
#ifndef SLOW
#define SLOW 0    /* writes that are still under way when their replica reports */
#endif
#ifndef FORCED
#define FORCED 0  /* cold starts that an engineer forces from two disks */
#endif
#ifndef IDLE
#define IDLE 0    /* 1: the log may grow while nothing is obeyed. That matters only if a number repeats */
#endif
#ifndef WAIT
#define WAIT 0    /* runs before the order may come. It only makes a search smaller */
#endif
#define HOSTS (3 + SPARES)

/* A state's fields, as the unit of each and its value. The first four go to disk. The higher of
 * two states is the later, and so is the disk with the higher `version`. An empty disk is 0. */
#define DECIDED    1         /* the date of the configuration's assignment */
#define ORDER      4
#define GENERATION 8         /* its date */
#define SEATED     64
#define MOVER      256       /* the replica that moves, plus one */
#define BEGAN      1024      /* the order came before that move */
#define ORIGIN     2048      /* the generation's id, which is the run that began it */
#define PLACE      16384
#define NUMBER     262144
#define decided(s)    ((s) & 3)
#define generation(s) ((s) >> 3 & 7)
#define version(s)    ((s) & 63)
#define saved_part(s) ((s) & (FORCED -> 255 : 63))  /* only a forced start reads the fourth */
#define seated(s)     ((s) >> 6 & 3)
#define mover(s)      ((s) >> 8 & 3)
#define origin(s)     ((s) >> 11 & 7)
#define place(s)      ((s) >> 14 & 15)
#define without_move(s) ((s) & ~(3 * MOVER | BEGAN))
#define on_hosts(s, a)  (without_move(s) & ~(3 * DECIDED | 3 * SEATED) | (a) * (DECIDED | SEATED))
#define FIRST (NUMBER | GENERATION)

#define bit(h)      (1 << (h))
#define both_of(r)  (9 << (r))  /* the two hosts that can run a replica */
#define several(m)  (((m) & (m) - 1) != 0)
#define later(a, b) ((a) > (b) -> (a) : (b))

/* An assignment is named by its date. */
byte hosts_of[4] = 7, dates = 1;
byte decided_in[4];     /* the date of the generation that decided it. Only a forced start reads it */
byte gossip = 1;        /* those that some node has adopted. Any other node may, at any later time */

/* The turbine. */
int newest = FIRST;     /* 0 while the run has no base */
int obeyed = FIRST;
byte counted;           /* the assignment whose votes it counts */

/* The hosts. */
int furthest[HOSTS];    /* 0 unless it is a member */
byte highest[HOSTS];    /* in memory: the highest number of a run that it knows */
byte confirmed[HOSTS];  /* in memory: what it is to save */
byte disk[HOSTS];
byte assigned[HOSTS];   /* on the disk */

/* The gateway. It counts answers by replica, whatever their host or run. */
byte answered;
#define is_acknowledged several(answered)

byte placed_in;         /* the generation that took the order, as a set */
byte obeyed_in;         /* the generations in which a pair has had the order */
byte runs, moves, lost, slow, forced;
hidden byte i, set;

inline find_hosts(condition) {
  set = 0;
  for (i : 0 .. HOSTS - 1) { set = set | (condition -> bit(i) : 0) }
}

/* ---- The hosts ---- */

#define is_counted  (hosts_of[counted] & bit(h))
#define is_learner  (mover(obeyed) == h % 3 + 1 && !(hosts_of[seated(obeyed)] & bit(h)))
#define may_join    (hosts_of[seated(newest)] & bit(h))
#ifdef WITHOUT_SILENT_LEAVER
#define is_leaving false
#else
#define is_leaving (mover(obeyed) == h % 3 + 1 || !(hosts_of[decided(obeyed)] & bit(h)))
#endif
#ifdef WITHOUT_SAME_GENERATION_TO_ANSWER
#define has_taken_it true
#else
#define has_taken_it (placed_in & bit(origin(obeyed)))
#endif

inline step_to(s) {
  printf("  host %d has stepped %o\n", h, s);
  furthest[h] = (furthest[h] == newest -> newest : s);
  highest[h] = later(highest[h], s / NUMBER)
}

/* A move begins only once the last has been adopted, and one record holds both. */
inline save(s) {
  printf("  host %d saves %o\n", h, saved_part(s));
  assigned[h] = later(assigned[h], (mover(s) -> seated(s) : 0));
  confirmed[h] = saved_part(s);
  disk[h] = confirmed[h]
}

inline restart(h) {
  printf("  host %d starts again, with %o on its disk\n", h, disk[h]);
  furthest[h] = 0; highest[h] = 0; confirmed[h] = disk[h]
}

proctype host(byte h) {
end:
  do
  :: d_step { newest && is_counted && (furthest[h] || may_join) -> step_to(newest) }
  :: d_step {
       obeyed && is_counted && furthest[h] -> step_to(obeyed); save(obeyed);
       answered = answered | (obeyed & ORDER && has_taken_it && !is_leaving -> bit(h % 3) : 0);
       answered = (is_acknowledged -> 7 : answered)
     }
  :: d_step {
       obeyed && is_counted && furthest[h] && slow < SLOW && confirmed[h] != saved_part(obeyed) ->
       slow++; step_to(obeyed); confirmed[h] = saved_part(obeyed)
     }
  :: d_step { !newest && disk[h] != confirmed[h] -> disk[h] = confirmed[h] }
  :: d_step { FORCED && !newest && gossip & bit(dates - 1) && !(hosts_of[dates - 1] & bit(h)) -> assigned[h] = dates - 1 }
  :: d_step { is_learner -> save(obeyed) }
  :: d_step { !newest -> restart(h) }
  :: d_step { lost < LOST -> lost++; disk[h] = 0; assigned[h] = 0; restart(h) }
#ifdef WITHOUT_UNSAVED_BASE
  :: d_step { newest && !obeyed && furthest[h] == newest -> save(newest) }
#endif
#ifdef WITHOUT_FORWARD_DISK  /* it restarts, fetches an older checkpoint, and saves that */
  :: d_step { obeyed && generation(disk[(h + 1) % 3]) == generation(obeyed) -> restart(h); save(disk[(h + 1) % 3]) }
#endif
  od
}

/* ---- The base of a run ---- */

/* What one replica makes of the reports of `reporters`, which all follow the assignment `among`. */
hidden int best;
hidden byte known, best_disk, decided_on_disk, seated_on_disk, turn;
hidden byte is_warm, may_report, other;

#ifdef WITHOUT_MEMBERSHIP
#define is_second_member(h) true
#elif defined(WITHOUT_ONE_GENERATION)
#define is_second_member(h) furthest[h]
#else
#define is_second_member(h) (furthest[h] && origin(furthest[h]) == origin(furthest[i]))
#endif
#ifdef WITHOUT_SAVED_REPORT
#define has_saved_decision(h) true
#else
#define has_saved_decision(h) (decided(confirmed[h]) <= later(among, decided(disk[h])))
#endif
#define reports(h) (reporters & bit(h))

inline read_report() {
  may_report = may_report && assigned[i] <= among && has_saved_decision(i);
  known = later(known, highest[i]);
  best_disk = later(best_disk, version(confirmed[i]));
  seated_on_disk = later(seated_on_disk, seated(confirmed[i]));
  decided_on_disk = decided_on_disk | bit(decided(confirmed[i]));
  for (other : 0 .. HOSTS - 1) {
    best = (other != i && reports(other) && is_second_member(other) -> later(best, furthest[i]) : best)
  }
}

#ifdef WITHOUT_TURNING
#define assignment_to_turn_to among
#elif defined(WITHOUT_DISK_TO_TURN)
#define assignment_to_turn_to decided(best)
#else
#define assignment_to_turn_to (decided_on_disk & bit(decided(best)) -> decided(best) : seated(best))
#endif
#ifdef WITHOUT_OTHER_HOSTS_TO_TURN
#define is_later_date(a) false
#else
#define is_later_date(a) ((a) > among && hosts_of[a] == hosts_of[among])
#endif

#ifdef WITHOUT_OLD_DISK_TO_LEAVE
#define has_run_since(h) false
#else
#define has_run_since(h) (generation(confirmed[h]) > decided_in[among])
#endif

inline read_reports() {
  best = 0; known = 0; best_disk = 0; decided_on_disk = 0; seated_on_disk = 0;
  may_report = (gossip & bit(among)) != 0;
  for (i : 0 .. HOSTS - 1) {
    if
    :: reports(i) -> read_report()
    :: else
    fi
  }
  find_hosts(assigned[i] == among && !(hosts_of[among] & bit(i)) && !has_run_since(i));  /* which have left */
  is_warm = best != 0;
  best = (is_warm -> best : best_disk);
  turn = assignment_to_turn_to;
  turn = (is_later_date(turn) -> among : turn)
}

/* A forced start may not see the last generation, so it relies on cycles that never go back. Without
 * any, a generation here takes the earliest date that its disks allow. */
#if FORCED
#define next_generation (runs + 1)
#else
#define next_generation (generation(best) + 1)
#endif
#ifdef WITHOUT_KEPT_DECISION
#define awaits_seat false
#else
#define awaits_seat (hosts_of[seated(best)] == hosts_of[among] && decided(best) > among)
#endif
#ifdef WITHOUT_THIRD_DISK
#define needs_force false
#else
#define needs_force (!is_warm && reporters != hosts_of[among])
#endif
#ifdef WITHOUT_SEAT_TO_FORCE
#define may_force (forced < FORCED)
#else
#define may_force (forced < FORCED && several((reporters | set) & hosts_of[seated_on_disk]))
#endif

inline begin_run() {
  best = (is_warm -> best % PLACE : best % GENERATION | next_generation * GENERATION | runs * ORIGIN);
  if
  :: is_warm && awaits_seat || is_later_date(decided(best)) -> best = best & ~(3 * SEATED) | among * SEATED
  :: else -> best = on_hosts(best, among)
  fi;
  newest = (known + 1) * NUMBER | (is_later_date(decided(best)) -> without_move(best) : best);
  counted = among;
  forced = forced + needs_force;
  for (i : 0 .. HOSTS - 1) {
#ifndef WITHOUT_PROMISE
    highest[i] = (reports(i) -> known + 1 : highest[i]);
#endif
#ifndef WITHOUT_SAVED_ASSIGNMENT
    assigned[i] = (reports(i) -> among : assigned[i]);
#endif
  }
}

inline check_base() {
  printf("the set of hosts %d finds %o as a base\n", reporters, best);
#ifdef NEVER_MOVED
  assert(is_warm || among != MOVES || !is_acknowledged);
#endif
#ifdef NEVER_AWAITS_SEAT
  assert(!is_warm || !awaits_seat);
#endif
#ifndef ONLY_ACKNOWLEDGED  /* refusals rest on this, and so does ordering disks by their revisions */
  assert(!is_warm || !(obeyed_in & bit(origin(best))) || best & ORDER);
#endif
  assert(!is_acknowledged || best & ORDER)
}

/* Each choice is an assignment, and the replica that is not heard, or 3 for none. */
inline search() {
  among = choice / 4;
  reporters = hosts_of[among] & ~(choice % 4 < 3 -> both_of(choice % 4) : 0);
  read_reports();
  if
  :: may_report && turn > among ->
     printf("the set of hosts %d turns to assignment %d\n", reporters, turn);
     gossip = gossip | bit(turn)
  :: may_report && turn <= among && (!needs_force || may_force) ->
     check_base();
     if
     :: runs < RUNS -> begin_run()
     :: else  /* the last run would show nothing more */
     fi
  :: else
  fi;
  among = 0; reporters = 0
}

/* ---- The log of a run ---- */

#ifdef WITHOUT_SEAT_TO_VOTE
#define has_seat(h) true
#else
#define has_seat(h) (counted <= seated(newest) || hosts_of[seated(newest)] & bit(h))
#endif
#define votes(h) (h < HOSTS && hosts_of[counted] & bit(h) && has_seat(h) && furthest[h % HOSTS] == newest)
#define is_pair  (votes(0) + votes(1) + votes(2) + votes(3) + votes(4) >= 2)
#define has_note (newest && obeyed == newest)
#define is_settled (decided(newest) == seated(newest))
#define stayers  (hosts_of[seated(newest)] & ~both_of(mover(newest) - 1))

inline begin_move(r) { moves++; newest = newest + PLACE + (r + 1) * MOVER + (newest & ORDER -> BEGAN : 0) }

inline configure(chosen) {
  hosts_of[dates] = chosen;
  decided_in[dates] = (FORCED -> generation(newest) : 0);
  newest = newest - decided(newest) + dates + PLACE;
  dates++
}

#ifdef WITHOUT_BOTH_THAT_STAY
#define may_decide (set & stayers)
#else
#define may_decide several(set & stayers)
#endif

/* The learner has saved that it is one. It may have saved any old checkpoint too, so nothing that
 * was on its disk counts. */
inline decide() {
  find_hosts(generation(disk[i]) == generation(newest) && (disk[i] & ORDER || !(newest & BEGAN)));
  if
  :: may_decide ->
     i = mover(newest) - 1;
     i = (hosts_of[seated(newest)] & bit(i) -> i + 3 : i);
     disk[i] = 0; assigned[i] = later(assigned[i], counted); restart(i);
     configure(stayers | bit(i))
  :: else
  fi
}

#ifdef WITHOUT_SAVED_DECISION
#define may_seat (set & hosts_of[seated(newest)])
#elif defined(WITHOUT_OLD_DISKS_TO_SEAT)
#define may_seat several(set & hosts_of[counted])
#else
#define may_seat several(set & hosts_of[seated(newest)])
#endif

inline seat() {
  find_hosts(decided(disk[i]) == decided(newest));
  newest = (may_seat -> on_hosts(newest, decided(newest)) + PLACE : newest)
}

#define HEAR(a) :: d_step { newest && gossip & bit(a) && a > counted -> counted = a }

active proctype turbine() {
  byte choice, among, reporters;
  atomic {
    for (choice : 0 .. 2) {
      furthest[choice] = FIRST; highest[choice] = 1;
      confirmed[choice] = GENERATION; disk[choice] = GENERATION
    }
    for (choice : 0 .. HOSTS - 1) { run host(choice) }
    choice = 0
  }
end:
  do
  :: d_step {
       newest && is_pair -> obeyed = newest;
       obeyed_in = obeyed_in | (newest & ORDER -> bit(origin(newest)) : 0);
       counted = later(counted, seated(newest));
       gossip = gossip | bit(counted)
     }
  HEAR(1) HEAR(2) HEAR(3)
  :: d_step { IDLE && newest && !obeyed && !place(newest) -> newest = newest + 2 * PLACE }
  :: d_step {
       has_note && !placed_in && runs >= WAIT ->
       placed_in = bit(origin(newest)); newest = newest + PLACE + ORDER
     }
  :: d_step { has_note && is_settled && !mover(newest) && moves < MOVES -> begin_move(0) }
  :: d_step { has_note && is_settled && !mover(newest) && moves && moves < MOVES && SPARES > 1 -> begin_move(1) }
  :: d_step { has_note && is_settled && mover(newest) -> newest = without_move(newest) + PLACE }
  :: d_step { has_note && is_settled && mover(newest) && counted == seated(newest) && dates < 4 -> decide() }
  :: d_step { has_note && !is_settled -> seat() }
  /* The unit outdates an assignment that it has given up. */
  :: d_step { has_note && gossip >> decided(newest) > 1 && dates < 4 -> configure(hosts_of[decided(newest)]) }
  :: d_step { newest && runs < RUNS -> runs++; newest = 0; obeyed = 0; counted = 0 }
  :: d_step { !newest && runs == RUNS -> for (choice : 0 .. 4 * dates - 1) { search() }; choice = 0 }
  :: atomic {
       !newest && runs < RUNS ->
       select(choice : 0 .. 4 * dates - 1); d_step { search(); choice = 0 }
     }
  od
}
