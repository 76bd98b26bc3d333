/* Linked with the example's driver, this makes it crash in each write. */
#include <stdlib.h>

int rename(const char* from, const char* to) {
  (void)from;
  (void)to;
  abort();
}
