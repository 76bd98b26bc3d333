/* Linked with the example's driver, this makes a write send more than the test's server takes, and
 * then end as TIDAL_TEST_ENDING says: "hang", "fail" or "close". */
#include <arpa/inet.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  static const char demand[4096];
  const char* ending = getenv("TIDAL_TEST_ENDING");
  struct sockaddr_in server = {.sin_family = AF_INET};
  server.sin_port = htons((uint16_t)atoi(getenv("TIDAL_TEST_PORT")));
  server.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  const int link = socket(AF_INET, SOCK_STREAM, 0);
  (void)from;
  (void)to;
  if (connect(link, (const struct sockaddr*)&server, sizeof server) != 0) return -1;
  while (send(link, demand, sizeof demand, MSG_DONTWAIT) > 0) continue;
  if (strcmp(ending, "hang") == 0) sleep(10);
  if (strcmp(ending, "close") == 0) close(link);
  return -1;
}
