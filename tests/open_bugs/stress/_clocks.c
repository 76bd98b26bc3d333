// Preloaded, this gives one machine other clocks.
//
// CLOCK_READ_NS     Each reading of a clock takes this long, as with the HPET or the ACPI timer.
// WALL_STEP_US      A time daemon steps the wall clock by this much,
// WALL_PERIOD_MS    this often. The kernel's time stamps of datagrams follow that clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>

static int (*real_gettime)(clockid_t, struct timespec*);
static int (*real_recvmmsg)(int, struct mmsghdr*, unsigned, int, struct timespec*);
static int64_t read_ns, step_ns, period_ns, began_ns;

static int64_t setting(const char* name) { return getenv(name) ? atoll(getenv(name)) : 0; }
static int64_t in_ns(struct timespec time) { return time.tv_sec * 1000000000LL + time.tv_nsec; }

static int64_t now_ns(clockid_t clock) {
  struct timespec time;
  real_gettime(clock, &time);
  return in_ns(time);
}

__attribute__((constructor)) static void set_up(void) {
  real_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
  read_ns = setting("CLOCK_READ_NS");
  step_ns = 1000 * setting("WALL_STEP_US");
  period_ns = 1000000 * setting("WALL_PERIOD_MS");
  began_ns = now_ns(CLOCK_REALTIME);
}

static void add_steps(struct timespec* wall) {
  if (period_ns == 0) return;
  const int64_t ns = in_ns(*wall) + (in_ns(*wall) - began_ns) / period_ns * step_ns;
  *wall = (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real_gettime) set_up();
  if (read_ns != 0) {
    for (const int64_t until = now_ns(CLOCK_MONOTONIC) + read_ns;
         now_ns(CLOCK_MONOTONIC) < until;) {
    }
  }
  const int result = real_gettime(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) add_steps(time);
  return result;
}

int recvmmsg(int socket, struct mmsghdr* headers, unsigned most, int flags, struct timespec* wait) {
  const int count = real_recvmmsg(socket, headers, most, flags, wait);
  for (int i = 0; i < count; ++i) {
    struct cmsghdr* stamp = CMSG_FIRSTHDR(&headers[i].msg_hdr);
    if (stamp && stamp->cmsg_type == SCM_TIMESTAMPNS) add_steps((struct timespec*)CMSG_DATA(stamp));
  }
  return count;
}
