/* When a unit ends a latched stop by itself (an automatic restart).
 *
 * It assumes what sample-log/ shows: the unit has one decided history. In each cycle the turbine
 * shows its latch, the unit may step, and its command may arrive or not. Anything may happen between
 * the sample and the command. All of it takes place within one day.
 */

#define AFTER 2   /* quiet cycles */
#define PER_DAY 1

mtype = { running, harmless, tripped };    /* the last needs an operator */
mtype = { waiting, counted, granted, refused };

/* The turbine. */
mtype latch = running;
bit name;                     /* of its stop; an older one cannot be named any more */
bool alarm;                   /* of the class `stop` */
bool knows_generation = true; /* there has been no cold start since it accepted a command */

/* The unit. */
bool stopped;  /* by an operator, a lock or a hold */
bool trip;     /* of the law, which the turbine has yet to latch */
bool follows;  /* a harmless stop */
bit followed;
mtype stage = waiting;
byte quiet, count, saved_count;

/* Ghost variables, which neither can read. */
bool needs_person; /* something that is not harmless has happened during this stop */
byte restarts;

/* ---- The rules that a variant leaves out, to show that each is needed ---- */

#ifdef WITHOUT_STRICTEST_CLASS
#define may_be_harmless true
#else
#define may_be_harmless (latch != tripped)
#endif

#ifdef WITHOUT_KEPT_TRIP
#define shows_trip (latch != running)
#else
#define shows_trip (latch == tripped)
#endif

#ifdef WITHOUT_SAVED_COUNT
#define is_saved true
#else
#define is_saved (saved_count == count)
#endif

#ifdef WITHOUT_ORDERS
#define is_wanted true
#else
#define is_wanted (!stopped)
#endif

#ifdef WITHOUT_OWN_CHECK
#define is_clear true
#else
#define is_clear (!alarm)
#endif

#ifdef WITHOUT_GENERATION
#define is_same_generation true
#else
#define is_same_generation knows_generation
#endif

#ifdef WITHOUT_FORGETTING
#define after_a_start latch
#else
#define after_a_start tripped
#endif

/* ---- The turbine ---- */

inline begin_stop(to) {
  printf("  the turbine's stop is %e\n", to);
  latch = to;
  name = 1 - followed
}

inline own_trip() {
  if
  :: latch != tripped -> begin_stop(tripped)
  :: else
  fi;
  needs_person = true
}

inline raise_alarm() {
  alarm = true;
  if
  :: may_be_harmless -> begin_stop(harmless)
  :: may_be_harmless && latch == harmless /* it was for an alarm already, and keeps its name */
  :: else
  fi
}

inline receive_pair() {
  printf("  its command arrives, at the stage %e\n", stage);
  if
  :: trip -> own_trip()
  :: else
  fi;
  if
  :: latch == harmless && (!is_same_generation || follows && followed == name && stage == refused) ->
     latch = tripped
  :: else
  fi;
  if
  :: latch == harmless && follows && followed == name && stage == granted && is_clear ->
     printf("  the stop ends with no operator\n");
     restarts++;
     assert(!needs_person && !stopped && !alarm && restarts <= PER_DAY);
#ifdef NEVER_RESTARTED
     assert(false);
#endif
     latch = running
  :: else
  fi;
  knows_generation = knows_generation || latch == running
}

/* ---- The unit ---- */

inline step() {
  trip = trip && !shows_trip;
  if
  :: latch != harmless || !follows || followed != name -> stage = waiting; quiet = 0
  :: else
  fi;
  follows = latch == harmless;
  followed = name;
  quiet = (!follows || alarm || !is_wanted -> 0 : (quiet < AFTER -> quiet + 1 : quiet));
  if
  :: follows && stage == waiting && count >= PER_DAY -> stage = refused
  :: follows && stage == waiting && count < PER_DAY && quiet == AFTER -> count++; stage = counted
  :: stage == counted || stage == granted -> stage = (quiet == AFTER && is_saved -> granted : counted)
  :: else
  fi;
  if
  :: latch != running -> printf("  the law trips\n"); trip = true; needs_person = true
  :: true
  fi
}

/* ---- One cycle after another ---- */

active proctype cycles() {
  do
  :: atomic {
       printf("a cycle opens\n");
       step();
       if
       :: raise_alarm()
       :: own_trip()
       :: true
       fi;
       if
       :: receive_pair()
       :: printf("  its command is lost\n"); quiet = 0
       :: printf("  its command is lost, which the unit tolerates\n")
       fi
     }
  :: d_step { latch == running -> printf("control is lost\n"); begin_stop(harmless) }
  :: d_step { alarm = false }
  :: d_step { stopped = !stopped }
  :: d_step { saved_count = count }
  :: d_step {
       latch != running && !alarm && !trip -> printf("an operator restarts the turbine\n");
       latch = running; needs_person = false; knows_generation = true; follows = false
     }
  :: d_step {
       latch != running -> printf("the turbine restarts\n");
       latch = after_a_start; needs_person = true
     }
  :: d_step {
       printf("the unit cold-starts\n");
       count = saved_count; trip = false; follows = false; stage = waiting; quiet = 0;
       knows_generation = false; needs_person = latch != running
     }
  od
}
