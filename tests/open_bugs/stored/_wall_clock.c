// Preloaded, this shifts the wall clock, and the kernel's stamps with it, by the whole seconds in
// the first eight bytes of the file $WALL_CLOCK_FILE. Steady clocks are left alone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define REAL(name)               \
  static __typeof__(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static const int64_t none;
static const volatile int64_t* ahead_s = &none;

__attribute__((constructor)) static void map_file(void) {
  const int file = open(getenv("WALL_CLOCK_FILE"), O_RDONLY);
  ahead_s = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static void shift_stamps(struct msghdr* header) {
  for (struct cmsghdr* it = CMSG_FIRSTHDR(header); it; it = CMSG_NXTHDR(header, it)) {
    if (it->cmsg_level == SOL_SOCKET && it->cmsg_type == SCM_TIMESTAMPNS)
      ((struct timespec*)CMSG_DATA(it))->tv_sec += *ahead_s;
  }
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  REAL(clock_gettime);
  const int result = real(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += *ahead_s;
  return result;
}

int recvmmsg(int socket, struct mmsghdr* all, unsigned most, int flags, struct timespec* wait) {
  REAL(recvmmsg);
  const int count = real(socket, all, most, flags, wait);
  for (int at = 0; at < count; ++at) shift_stamps(&all[at].msg_hdr);
  return count;
}

ssize_t recvmsg(int socket, struct msghdr* header, int flags) {
  REAL(recvmsg);
  const ssize_t count = real(socket, header, flags);
  if (count > 0) shift_stamps(header);
  return count;
}
