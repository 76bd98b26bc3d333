/* One run of a unit whose log is the turbine's samples. Each entry repeats the outcome of the cycle
 * before, with the note of the leader that was obeyed, and a replica's state is a function of the
 * entries. runs.pml has what happens between runs. See README.md.
 *
 * A replica may read any entry at any later time, or never. Any vote may be lost, and a late one is
 * refused, which is the same. To keep the search small, a vote is read from its replica at the
 * close, and a note is chosen then too, from all that a leader could have written.
 *
 * Each WITHOUT_ macro removes one rule, and the search must then fail. */
#ifndef CYCLES
#define CYCLES 5    /* at most 7 */
#endif
#ifndef RESTARTS
#define RESTARTS 1  /* times that a replica forgets everything */
#endif
#ifndef REPLAYS
#define REPLAYS 0   /* times that a replica goes back to a confirmed checkpoint */
#endif
#ifndef FLIPS
#define FLIPS 0     /* 0 or 1: an unnoticed error in a replica's control state */
#endif

/* A state stands for its own command and digest. The turbine is stopped at first. */
#define cycle_of(s) ((s) & 7)
#define RUNNING     8
#define STOPPED     16   /* the stop is in the log. The start was sent before that, and does not name it */
#define WAITING     32   /* only WITHOUT_WAITING_OUTSIDE: the start is in the log, and not yet due */
#define CORRUPT     64
#define epoch_of(s) ((s) >> 7)

/* Each epoch belongs to one replica. */
#define leader_in(e)     ((e) % 3)
#define successor_of(e)  ((e) + 1)

/* Notes. */
#define STOP  1
#define START 2   /* it names the cycle DUE */
#define DRAIN 3   /* hands the lead to the replica that is not the successor */
#define DUE   4

byte note[CYCLES + 1];
bool succeeded[CYCLES + 1];  /* the cycle before was obeyed as the successor's */
short obeyed[CYCLES + 1];    /* the digest that later samples confirm */
byte now = 1, fence;
bool is_over;

short state[3] = 1;
bool had_stop[3];            /* in the furthest agreed state, which a replay does not take back */
byte born[3];                /* the first entry that names this incarnation */

byte restarts, replays, flips, drains;
byte acknowledged;           /* the cycle of the first confirmed state with the stop */
short history[CYCLES + 1];   /* what the first sound replica computed for each cycle */

/* ---- What runs.pml relies on: of any two members, one would report each acknowledged order ---- */

#ifdef WITHOUT_MEMBERSHIP
#define is_member(r) (state[r] != 0)
#else
#define is_member(r) (state[r] && cycle_of(state[r]) >= born[r])
#endif
#ifdef WITHOUT_FURTHEST_REPORT
#define lacks_stop(r) (is_member(r) && !(state[r] & STOPPED))
#else
#define lacks_stop(r) (is_member(r) && !(state[r] & STOPPED) && !had_stop[r])
#endif
inline check_reports() { assert(!acknowledged || lacks_stop(0) + lacks_stop(1) + lacks_stop(2) < 2) }

/* ---- A replica ---- */

inline apply_note(c) {
  if
  :: note[c] == STOP -> state[r] = state[r] & ~RUNNING | STOPPED
  :: note[c] == START && !(state[r] & STOPPED) -> state[r] = state[r] | (c < DUE -> WAITING : RUNNING)
  :: note[c] == DRAIN -> state[r] = state[r] + (2 << 7)
  :: else
  fi;
  state[r] = (state[r] & WAITING && c >= DUE -> state[r] & ~WAITING | RUNNING : state[r])
}

inline step(c) {
  state[r] = state[r] & ~7 | c;
#ifndef WITHOUT_OUTCOME
  state[r] = state[r] + (succeeded[c] -> 1 << 7 : 0);
#endif
  apply_note(c);
  if
  :: !(state[r] & CORRUPT) -> assert(!history[c] || history[c] == state[r]); history[c] = state[r]
  :: else
  fi;
#ifdef WITHOUT_CONFIRMATION
  acknowledged = (!acknowledged && state[r] & STOPPED -> c : acknowledged);
#endif
  check_reports()
}

inline replay(c) {
  replays++;
  had_stop[r] = had_stop[r] || (state[r] & STOPPED) != 0;
  born[r] = (is_member(r) -> 0 : born[r]);
  state[r] = obeyed[c];
  check_reports()
}

#ifdef WITHOUT_EVERY_ENTRY
#define follows(c) (state[r] && c > cycle_of(state[r]))
#else
#define follows(c) (state[r] && c == cycle_of(state[r]) + 1)
#endif
/* A member that falls off the log may fetch an older checkpoint than its state. That is a replay. */
#define is_ahead(s) (cycle_of(s) > cycle_of(state[r]))
#ifdef WITHOUT_CONFIRMED_TRANSFER
#define source(c) state[c % 3]
#else
#define source(c) obeyed[c]
#endif

/* A replica forgets when its process restarts, and when it alone is built anew. No entry so far
 * names its next incarnation, because that is derived from a count of lives which outlasts it. */
#ifdef WITHOUT_NEW_LIFE
#define first_naming born[r]
#else
#define first_naming (now + 1)
#endif

#define STEP(c)     :: d_step { c > 1 && c <= now && follows(c) -> step(c) }
#define TRANSFER(c) :: d_step { c <= now && source(c) && is_ahead(source(c)) -> state[r] = source(c); check_reports() }
#define REPLAY(c)   :: d_step { replays < REPLAYS && c < cycle_of(state[r]) && obeyed[c] -> replay(c) }
#define EACH(X) X(1) X(2) X(3) X(4) X(5) X(6) X(7)

active [3] proctype replica() {
  byte r = _pid;
end:
  do
  EACH(STEP)
  EACH(TRANSFER)
  EACH(REPLAY)
  :: d_step { restarts < RESTARTS -> restarts++; state[r] = 0; had_stop[r] = false; born[r] = first_naming }
  :: d_step { flips < FLIPS && state[r] -> flips++; state[r] = state[r] | CORRUPT }
  od
}

/* ---- The turbine ---- */

#ifdef WITHOUT_CYCLE_CHECK
#define votes(a) is_member(a)
#else
#define votes(a) (is_member(a) && cycle_of(state[a]) == now)
#endif
#ifdef WITHOUT_MATCH
#define match(a, b) (votes(a) && votes(b))
#else
#define match(a, b) (votes(a) && votes(b) && state[a] == state[b])
#endif

/* A command is sound, is for this cycle, and keeps an acknowledged stop. */
inline actuate(s) {
  assert(!(s & CORRUPT) && cycle_of(s) == now);
  assert(!acknowledged || !(s & RUNNING));
  assert(!(s & RUNNING) || now >= DUE)
}

inline obey(a, absent) {
  actuate(state[a]);
  obeyed[now] = state[a];
  is_successors = (absent == leader_in(epoch_of(state[a])));
  epoch = (is_successors -> successor_of(epoch_of(state[a])) : epoch_of(state[a]));
  assert(epoch >= fence);  /* the fence never has to refuse a sound pair */
  assert(leader_in(epoch) != absent);
#ifdef NEVER_SUCCEEDED_TWICE
  assert(!is_successors || !succeeded[now]);
#endif
  fence = epoch;
  acknowledged = (!acknowledged && state[a] & STOPPED -> now : acknowledged)
}

#ifdef WITHOUT_WAITING_OUTSIDE
#define may_log_start true
#else
#define may_log_start (now + 1 >= DUE)
#endif
#define PAIR(a, b)  :: match(a, b) -> obey(a, 3 - a - b)
#define DEPUTY(a)   :: FLIPS == 0 && votes(a) -> actuate(state[a])

/* Each round closes one cycle and opens the next. */
active proctype turbine() {
  byte next, epoch;
  bool is_successors;
end:
  do
  :: atomic {
       !is_over ->
       if
       :: if PAIR(0, 1) PAIR(1, 2) PAIR(2, 0) fi;
          if
          :: !(obeyed[now] & STOPPED) -> next = STOP
          :: may_log_start -> next = START
          :: !drains -> drains++; next = DRAIN
          :: true
          fi
       :: if DEPUTY(0) DEPUTY(1) DEPUTY(2) fi
       :: true  /* nothing is obeyed */
       fi;
       d_step {
         if
         :: now < CYCLES -> now++; note[now] = next; succeeded[now] = is_successors
         :: else -> is_over = true
         fi;
         next = 0; epoch = 0; is_successors = false;
         check_reports()
       }
     }
  od
}
