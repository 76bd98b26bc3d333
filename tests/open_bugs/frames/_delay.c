// _delay SENDERS RECEIVERS MS: a slow path on this network namespace's loopback. nftables drops
// each datagram, and this sends the same bytes later, with a TTL that passes. Once its input has
// closed, it sends what it holds, and ends.
#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { passing_ttl = 33, most_addresses = 32, most_held = 4096 };

static struct Held {
  long due_ms, size;
  struct iphdr ip;
  struct udphdr udp;
  char payload[IP_MAXPACKET];
} held[most_held];

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void parse(char* text, in_addr_t* list) {
  for (char* word = strtok(text, ", "); word; word = strtok(NULL, ", ")) *list++ = inet_addr(word);
}

static bool has(const in_addr_t* list, in_addr_t address) {
  while (*list && *list != address) ++list;
  return *list;
}

int main(int count, char** words) {
  in_addr_t senders[most_addresses] = {0}, receivers[most_addresses] = {0};
  const int in = socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, htons(ETH_P_IP));
  const int out = socket(AF_INET, SOCK_RAW, IPPROTO_RAW);
  if (count != 4 || in < 0 || out < 0) return 2;
  parse(words[1], senders);
  parse(words[2], receivers);
  setsockopt(in, SOL_SOCKET, SO_RCVBUFFORCE, &(int){32 << 20}, sizeof(int));
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){90});
  puts("ready");
  fflush(stdout);

  size_t taken = 0, sent = 0;
  for (bool is_open = true; is_open || sent < taken;) {
    if (poll(&(struct pollfd){0, POLLIN}, is_open, 1) > 0) is_open = false;
    while (is_open && taken - sent < most_held) {
      struct Held* next = &held[taken % most_held];
      if ((next->size = recv(in, &next->ip, IP_MAXPACKET, 0)) <= 0) break;
      next->due_ms = now_ms() + atol(words[3]);
      taken += next->ip.protocol == IPPROTO_UDP && next->ip.ttl != passing_ttl &&
               has(senders, next->ip.saddr) && has(receivers, next->ip.daddr);
    }
    while (sent < taken && held[sent % most_held].due_ms <= now_ms()) {
      struct Held* next = &held[sent++ % most_held];
      next->ip.ttl = passing_ttl;
      next->udp.check = 0;  // loopback leaves it unfinished
      const struct sockaddr_in to = {.sin_family = AF_INET, .sin_addr = {next->ip.daddr}};
      sendto(out, &next->ip, next->size, 0, (const struct sockaddr*)&to, sizeof to);
    }
  }
}
