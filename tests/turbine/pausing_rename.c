/* Linked with the example's driver, this pauses its process in each write. */
#include <signal.h>

int rename(const char* from, const char* to) {
  (void)from;
  (void)to;
  return raise(SIGSTOP);
}
