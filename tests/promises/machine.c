// Preloaded into every process of one machine, so that its clocks can jump, its disk can be slow, and a
// power cut can undo the writes that were not synced. machine.py is the other side.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name)                \
  static __typeof__(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static volatile struct Controls {
  long wall_ns, monotonic_ns, sync_ns;
} none, *controls = &none;
static char folder[PATH_MAX];

__attribute__((constructor)) static void start(void) {
  char path[PATH_MAX];
  strcpy(folder, getenv("MACHINE_FOLDER"));
  const int file = open(strcat(strcpy(path, folder), "/controls"), O_RDONLY);
  controls = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

// ---- Clocks ----

static struct timespec plus(struct timespec time, long ns) {
  const __int128 sum = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + ns;
  return sum < 0 ? time : (struct timespec){sum / 1000000000, sum % 1000000000};
}

static long lead(clockid_t id) {
  return id == CLOCK_REALTIME ? controls->wall_ns : id == CLOCK_MONOTONIC ? controls->monotonic_ns : 0;
}

int clock_gettime(clockid_t id, struct timespec* now) {
  REAL(clock_gettime);
  const int result = real(id, now);
  *now = plus(*now, lead(id));
  return result;
}

int clock_nanosleep(clockid_t id, int flags, const struct timespec* time, struct timespec* left) {
  REAL(clock_nanosleep);
  const struct timespec until = plus(*time, flags & TIMER_ABSTIME ? -lead(id) : 0);
  return real(id, flags, &until, left);
}

int sem_clockwait(sem_t* semaphore, clockid_t id, const struct timespec* time) {
  REAL(sem_clockwait);
  const struct timespec until = plus(*time, -lead(id));
  return real(semaphore, id, &until);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t id, const struct timespec* time) {
  REAL(pthread_cond_clockwait);
  const struct timespec until = plus(*time, -lead(id));
  return real(condition, mutex, id, &until);
}

// The kernel stamps what it receives by the wall clock.
static void shift_stamps(struct msghdr* header) {
  for (struct cmsghdr* it = CMSG_FIRSTHDR(header); it; it = CMSG_NXTHDR(header, it)) {
    struct timespec* stamp = (struct timespec*)CMSG_DATA(it);
    if (it->cmsg_level == SOL_SOCKET && it->cmsg_type == SCM_TIMESTAMPNS) *stamp = plus(*stamp, controls->wall_ns);
  }
}

int recvmmsg(int socket, struct mmsghdr* all, unsigned most, int flags, struct timespec* wait) {
  REAL(recvmmsg);
  const int count = real(socket, all, most, flags, wait);
  for (int each = 0; each < count; ++each) shift_stamps(&all[each].msg_hdr);
  return count;
}

ssize_t recvmsg(int socket, struct msghdr* header, int flags) {
  REAL(recvmsg);
  const ssize_t count = real(socket, header, flags);
  if (count > 0) shift_stamps(header);
  return count;
}

// ---- The disk. Each file of a node has a log of what its writes replaced, and of its syncs ----

static int name_log(const char* path, char* log) {
  const char* name = strstr(path, "/data/");
  if (!name || strstr(name, "/records/") || strstr(name, "-shm") || strstr(name, "(deleted)")) return 0;
  char* tail = log + sprintf(log, "%s/undo-", folder);
  for (strcpy(tail, name + strlen("/data/")); (tail = strchr(tail, '/'));) *tail = '+';
  return 1;
}

static int open_log(int file) {
  char link[32], path[PATH_MAX] = {0}, log[PATH_MAX];
  sprintf(link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && name_log(path, log) ? open(log, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600) : -1;
}

// An entry is an offset, the file's size, a count, and that many bytes. A sync has the offset -1, and the log's size at its start.
static void append(int log, long offset, long size, long count, void* bytes) {
  long head[] = {offset, size, count};
  const struct iovec parts[] = {{head, sizeof head}, {bytes, count}};
  (void)!writev(log, parts, 2);
}

static void note_write(int file, long offset, long count) {
  struct stat status;
  const int log = fstat(file, &status) ? -1 : open_log(file);
  if (log < 0) return;
  if (count > status.st_size) count = status.st_size;
  void* old = malloc(count + 1);
  const long found = pread(file, old, count, offset);
  append(log, offset, status.st_size, found > 0 ? found : 0, old);
  free(old);
  close(log);
}

static int sync_slowly(int file, int (*sync)(int)) {
  const int log = open_log(file);
  const long covered = log < 0 ? 0 : lseek(log, 0, SEEK_END);
  for (long waited_ns = 0; waited_ns < controls->sync_ns; waited_ns += 2000000) usleep(2000);
  const int result = sync(file);
  if (log >= 0 && result == 0) append(log, -1, covered, 0, 0);
  if (log >= 0) close(log);
  return result;
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  REAL(pwrite);
  note_write(file, offset, count);
  return real(file, bytes, count, offset);
}

int ftruncate(int file, off_t size) {
  REAL(ftruncate);
  note_write(file, size, LONG_MAX);
  return real(file, size);
}

ssize_t pwrite64(int file, const void* bytes, size_t count, off64_t offset) { return pwrite(file, bytes, count, offset); }
int ftruncate64(int file, off64_t size) { return ftruncate(file, size); }

int fdatasync(int file) {
  REAL(fdatasync);
  return sync_slowly(file, real);
}

int fsync(int file) {
  REAL(fsync);
  return sync_slowly(file, real);
}

// Names count as synced at once.
int unlink(const char* path) {
  REAL(unlink);
  char log[PATH_MAX];
  if (name_log(path, log)) real(log);
  return real(path);
}

int rename(const char* from, const char* to) {
  REAL(rename);
  char log[PATH_MAX];
  if (name_log(from, log)) remove(log);
  if (name_log(to, log)) remove(log);
  return real(from, to);
}
