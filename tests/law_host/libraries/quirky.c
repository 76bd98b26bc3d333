// The example controller with one quirk, which a line "quirk NAME [PATH]" in its input file
// chooses. Most are faults that a law can have. The rest are habits that a host must put up with.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/platform/x86.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

#define DISCON example
#include "../../../examples/discon/controller.c"
#undef DISCON

enum { FAULT_AT_CALL = 100 };

#ifdef THREAD_LOCAL
static _Thread_local int calls;
#else
static int calls;
#endif
#ifndef TABLE_WORDS
#define TABLE_WORDS 32768
#endif

static char quirk[32], path[108];
static volatile uint64_t table[TABLE_WORDS];
static void* volatile kept[4];
static int log_file = -1;

static int is(const char* name) { return strcmp(quirk, name) == 0; }

static void read_quirk(const char* input_name) {
  FILE* file = fopen(input_name, "r");
  char line[256];
  while (fgets(line, sizeof line, file) != NULL) sscanf(line, "quirk %31s %107s", quirk, path);
  fclose(file);
}

static int recurse(int depth) {
  volatile char frame[65536];
  frame[0] = 1;
  return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

static void connect_to_path(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  memcpy(address.sun_path, path, sizeof path);
  table[0] = (uint64_t)connect(socket(AF_UNIX, SOCK_STREAM, 0), (void*)&address, sizeof address);
}

// Copies what earlier functions and calls left on the stack, as a struct with padding would.
__attribute__((noinline)) static void keep_stack_garbage(void) {
  volatile uint64_t garbage[1024];
  __asm__ volatile("" : "=m"(garbage));
  for (int index = 0; index < 1024; ++index) table[8] = table[8] * 31 + garbage[index];
  garbage[0] = table[8];
}

static void keep_addresses(void) {
  static double (*volatile function)(double);
  char text[64];
  snprintf(text, sizeof text, "%f %p", speed_rad_s, (void*)text);
  keep_stack_garbage();
  function = calls % 2 == 0 ? sin : cos;
  free(kept[0]);
  kept[0] = malloc((size_t)calls % 300);
  kept[1] = &calls;
  kept[2] = stderr;
  kept[3] = __builtin_frame_address(0);
  table[0] = (uint64_t)(function(speed_rad_s) * 1e18) + (uint64_t)rand() + (uint64_t)time(NULL);
}

static void log_the_time(float* records) {
  const time_t now = time(NULL);
  struct timespec utc;
  struct rusage usage;
  struct tms ticks;
  timespec_get(&utc, TIME_UTC);
  getrusage(RUSAGE_SELF, &usage);
  struct stat status;
  stat(path, &status);  // as Fortran does
  FILE* log = fopen(path, "a");
  fprintf(log, "%s", ctime(&now));
  fclose(log);
  if (utc.tv_sec != now || usage.ru_utime.tv_sec != now || times(&ticks) / 100 != now)
    records[TORQUE_DEMAND_NM] = NAN;
}

static void at_start_up(int* failure, char* message) {
  if (is("reads")) {
    FILE* file = fopen(path, "r");
    if (file == NULL || fscanf(file, "%lf", &rated_nm) != 1) *failure = -1;
    strcpy(message, "no table");
  }
  if (is("may_read")) table[0] = fopen(path, "r") != NULL;
  for (int count = 0; (is("searches") || is("insists")) && count < 1000; ++count) {
    char name[32];
    snprintf(name, sizeof name, "absent-%d.txt", is("searches") ? count : 0);
    table[0] = (uint64_t)access(name, R_OK);
  }
  if (is("searches") || is("insists")) table[0] = fopen(path, "r") != NULL;
  if (is("looks")) stat(path, &(struct stat){0});
  if (is("opens_directly")) table[0] = (uint64_t)syscall(SYS_open, path, O_RDONLY);
  if (is("measures_directly")) {
    struct stat status;
    if (fstatat(AT_FDCWD, path, &status, AT_EMPTY_PATH) == 0) *failure = -1;
  }
  for (int count = is("has_tables") ? atoi(path) : 0, made = 0; made < count; ++made) {
    kept[0] = malloc((size_t)((16 << 20) / count));
  }
  if (is("logs")) log_file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (is("connects_at_start")) connect_to_path();
  if (is("shares_memory")) {
    (void)mmap((void*)0x10000000, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  }
  while (is("hangs_at_start")) ++table[0];
  if (is("needs_plain_libm") && (CPU_FEATURE_ACTIVE(FMA) || CPU_FEATURE_ACTIVE(FMA4)))
    *failure = -1;
}

static void at_each_call(float* records) {
  if (is("keeps_addresses")) keep_addresses();
  if (is("logs")) table[0] = (uint64_t)(dprintf(log_file, "%d\n", calls) + printf("%d\n", calls));
  if (is("reads_the_tsc")) table[0] = __rdtsc();
  if (is("asks_the_processor")) table[0] = __builtin_cpu_supports("sse4.2") ? 1 : 2;
  if (is("counts_in_errno")) table[0] = (uint64_t)++errno;
  if (is("leaks_slowly") && calls % 50 == 0) kept[0] = malloc(8);
  if (is("leaks_every_minute") && calls % 6100 == 6099) kept[0] = malloc((size_t)atoi(path));
  if (is("rarely_reads_the_tsc") && calls % 20000 == 19999) table[0] = __rdtsc();
  if (is("rarely_dawdles") && calls % 20000 == 19999) {
    for (int index = 0; index < 10000000; ++index) table[0] = table[0] * 3 + 1;
  }
  if (is("fills_a_ring") && calls % 6 == 0) table[calls / 6 % atoi(path)] = 1;
  for (int index = 0; is("plods") && index < 200000; ++index) table[0] = table[0] * 3 + 1;
  if (is("leaks")) kept[0] = malloc(100000);
  if (is("never_pitches")) records[PITCH_DEMAND_RAD] = 0;
  if (is("wants_everything")) records[PITCH_DEMAND_RAD] = -1, records[TORQUE_DEMAND_NM] = 1e9F;
  if (is("always_feathers")) records[PITCH_DEMAND_RAD] = 1.5F;
}

static void once(float* records, int* failure, char* message) {
  if (is("crashes")) *(volatile int*)kept[0] = 1;
  if (is("divides")) table[0] = table[2] / table[1];
  if (is("overflows")) recurse(0);
  if (is("aborts")) abort();
  if (is("frees_twice")) kept[0] = malloc(8), free(kept[0]), free(kept[0]);
  if (is("exits")) fputs("no convergence\n", stderr), exit(1);
  if (is("fails")) *failure = -1, strcpy(message, "the estimator diverged");
  if (is("returns_nan")) records[TORQUE_DEMAND_NM] = NAN;
  if (is("opens")) table[0] = (uint64_t)open(path, O_WRONLY | O_TRUNC);
  if (is("reads_late")) table[0] = (uint64_t)open(path, O_RDONLY);
  if (is("looks_late")) stat(path, &(struct stat){0});
  if (is("logs_the_time")) log_the_time(records);
  if (is("touches_many_pages")) {
    kept[0] = malloc(15 << 20);
    for (int at = 0; at < 15 << 20; at += 4096) ((volatile char*)kept[0])[at] = 0;
  }
  if (is("connects")) connect_to_path();
  if (is("sleeps")) sleep(100);
  while (is("hangs")) ++table[0];
  for (int index = 0; is("grows") && index < TABLE_WORDS; ++index) table[index] = 1;
  if (is("dawdles")) {
    for (int index = 0; index < 200000; ++index) table[0] = table[0] * 3 + 1;
  }
}

void DISCON(float* records, int* failure, const char* input_name, const char* output_name,
            char* message) {
  example(records, failure, input_name, output_name, message);
  if (records[STATUS] == 0) {
    read_quirk(input_name);
    at_start_up(failure, message);
    return;
  }
  at_each_call(records);
  if (++calls == FAULT_AT_CALL) once(records, failure, message);
}
