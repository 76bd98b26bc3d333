// Preloaded, this makes reads of one 4 KiB block of each file named witness fail with EIO, as a
// bad sector does. Like a real disk's, it is mended by writing it. It lies in the file's unused
// tail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name)               \
  static __typeof__(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static int is_mended;

static int touches_it(int file, off_t at, size_t bytes) {
  struct stat status;
  if (is_mended || fstat(file, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/witness")) return 0;
  if (at < 0) at = lseek(file, 0, SEEK_CUR);
  return at < status.st_size && at + (off_t)bytes > status.st_size - 4096;
}

ssize_t read(int file, void* to, size_t bytes) {
  REAL(read);
  return touches_it(file, -1, bytes) ? (errno = EIO, -1) : real(file, to, bytes);
}

ssize_t pread(int file, void* to, size_t bytes, off_t at) {
  REAL(pread);
  return touches_it(file, at, bytes) ? (errno = EIO, -1) : real(file, to, bytes, at);
}

ssize_t pwrite(int file, const void* from, size_t bytes, off_t at) {
  REAL(pwrite);
  if (touches_it(file, at, bytes)) is_mended = 1;
  return real(file, from, bytes, at);
}
