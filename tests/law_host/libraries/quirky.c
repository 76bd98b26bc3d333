// The example controller with one quirk, which a line "quirk NAME [PATH]" in its input file
// chooses. Most are faults that a law can have. The rest are habits that a host must put up with.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/platform/x86.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/un.h>
#include <sys/utsname.h>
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
static volatile char* its_map;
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

static int compare(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

// Each of these makes system calls that its caller may not know of. All the answers become part of
// the state. Returns whether they all worked.
static int use_libc(const char* input_name) {
  static double speeds[300];
  static struct {
    char folder[64];
    struct utsname system;
    struct rlimit stack;
    cpu_set_t cores;
    uint32_t random[2];
    long memory, processors, user;
  } volatile told;
  for (int index = 0; index < 300; ++index) speeds[index] = index * 7 % 300;
  qsort(speeds, 300, sizeof *speeds, compare);
  told.memory = sysconf(_SC_PHYS_PAGES);
  told.processors = sysconf(_SC_NPROCESSORS_ONLN);
  told.user = (long)getuid() + geteuid() + getgid() + getppid();
  for (int index = 0; index < 2; ++index) getentropy((void*)&told.random[index], 4);
  char* whole_name = realpath(input_name, NULL);
  FILE* scratch = tmpfile();
  struct stat here;
  const int worked = speeds[299] == 299 && told.memory > 0 && told.random[0] != told.random[1] &&
                     whole_name != NULL && getcwd((char*)told.folder, sizeof told.folder) != NULL &&
                     uname((void*)&told.system) == 0 &&
                     getrlimit(RLIMIT_STACK, (void*)&told.stack) == 0 &&
                     sched_getaffinity(0, sizeof told.cores, (void*)&told.cores) == 0 &&
                     access(".", W_OK) == 0 && stat((char*)told.folder, &here) == 0 &&
                     S_ISDIR(here.st_mode) && scratch != NULL && fputs("noted", scratch) >= 0 &&
                     fflush(scratch) == 0 && fsync(fileno(scratch)) == 0 && fclose(scratch) == 0;
  free(whole_name);
  return worked;
}

// Takes its rated torque from `path`, by its absolute name and by way of two temporary files.
static int read_in_a_roundabout_way(void) {
  char name[] = "/tmp/settings-XXXXXX";
  FILE* files[] = {fopen(realpath(path, NULL), "r"), tmpfile(), fdopen(mkstemp(name), "w+")};
  for (int index = 0; index < 3; ++index) {
    if (files[index] == NULL) return 0;
    if (index > 0) fprintf(files[index], "%f", rated_nm), rewind(files[index]), rated_nm = 0;
    if (fscanf(files[index], "%lf", &rated_nm) != 1) return 0;
  }
  return unlink(name) == 0 && rated_nm == 6000;
}

// As TU Delft's wrapper for Simulink does, whatever records 62 to 64 say.
static void return_a_log(float* records, char* output_name) {
  records[PITCH_DEMAND_RAD] = fmaxf(records[PITCH_DEMAND_RAD], records[4]);
  const int channels = atoi(path), first = (int)records[62] - 1;
  for (int channel = 0; channel < channels; ++channel)
    records[first + channel] = 0.03F * (float)channel;
  memset(output_name, ';', (size_t)records[63]);
  const int most = (int)records[61];
  if (channels > most || first + most > (int)records[128] || (int)records[63] < 22 * channels)
    records[TORQUE_DEMAND_NM] = NAN;
}

static void at_start_up(int* failure, char* message) {
  if (strstr(quirk, "writes_to_its_map") || is("unprotects") || is("scribbles")) {
    its_map =
        mmap((void*)0x10000000, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  }
  if (is("reads")) {
    FILE* file = fopen(path, "r");
    if (file == NULL || fscanf(file, "%lf", &rated_nm) != 1) *failure = -1;
    strcpy(message, "no table");
  }
  if (is("reads_roundabout") && !read_in_a_roundabout_way()) *failure = -1;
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
  if (is("counts_in_h_errno")) table[0] = (uint64_t)++h_errno;
  if (is("leaves_errno")) table[0] += (uint64_t)errno;
  if (is("always_writes_to_its_map")) its_map[1] = 1;
  if (is("writes_to_its_map") || is("unprotects") || is("scribbles"))
    table[0] += (uint64_t)its_map[0] + table[TABLE_WORDS / 2] + (uint64_t)records[2000];
  if (is("leaks_slowly") && calls % 50 == 0) kept[0] = malloc(8);
  if (is("leaks_every_minute") && calls % 6100 == 6099) kept[0] = malloc((size_t)atoi(path));
  if (is("rarely_reads_the_tsc") && calls % 20000 == 19999) table[0] = __rdtsc();
  if (is("rarely_dawdles") && calls % 20000 == 19999) {
    for (int index = 0; index < 10000000; ++index) table[0] = table[0] * 3 + 1;
  }
  if (is("fills_a_ring") && calls % 6 == 0) table[calls / 6 % atoi(path)] = 1;
  for (int index = 0; is("plods") && index < 200000; ++index) table[0] = table[0] * 3 + 1;
  for (int index = 0; is("always_dawdles_long") && index < 9000000; ++index) table[0] *= 3;
  for (int index = is("keeps_words") ? atoi(path) : 0; index-- > 0;)
    table[index] = table[index] * 3 + (uint64_t)(index + speed_rad_s);
  if (is("leaks")) kept[0] = malloc(100000);
  if (is("never_pitches")) records[PITCH_DEMAND_RAD] = 0;
  if (is("wants_everything")) records[PITCH_DEMAND_RAD] = -1, records[TORQUE_DEMAND_NM] = 1e9F;
  if (is("always_feathers")) records[PITCH_DEMAND_RAD] = 1.5F;
  if (is("shuts_down_slowly") && calls > atoi(path)) {  // as ROSCO does, but only as far as 70 deg
    records[PITCH_DEMAND_RAD] = fminf(0.16F + 0.000218F * (float)(calls - atoi(path)), 1.22F);
  }
  if (is("hardly_loads")) records[TORQUE_DEMAND_NM] /= 10;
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
  if (is("opens_the_contactor")) records[34] = 0;
  if (is("brakes")) records[35] = 1;
  if (is("trips")) records[97] = 1;
  if (is("opens")) table[0] = (uint64_t)open(path, O_WRONLY | O_TRUNC);
  if (is("reads_late")) table[0] = (uint64_t)open(path, O_RDONLY);
  if (is("looks_late")) stat(path, &(struct stat){0});
  if (is("logs_the_time")) log_the_time(records);
  if (is("touches_many_pages")) {
    kept[0] = malloc(15 << 20);
    for (int at = 0; at < 15 << 20; at += 4096) ((volatile char*)kept[0])[at] = 0;
  }
  if (is("writes_to_its_map")) its_map[0] = 1;
  if (is("scribbles")) table[TABLE_WORDS / 2] = 1, records[2000] = 1, *(volatile int*)kept[0] = 1;
  if (is("unprotects")) {
    mprotect((void*)((uintptr_t)&table[TABLE_WORDS / 2] / 4096 * 4096), 1, PROT_READ | PROT_WRITE);
    table[TABLE_WORDS / 2] = 1;
  }
  if (is("ends_its_thread")) syscall(SYS_exit, 0);
  if (is("connects")) connect_to_path();
  if (is("sleeps")) sleep(100);
  while (is("hangs")) ++table[0];
  for (int index = 0; is("grows") && index < TABLE_WORDS; ++index) table[index] = 1;
  if (is("dawdles_long")) {
    for (int index = 0; index < 20000000; ++index) table[0] = table[0] * 3 + 1;
  }
  if (is("dawdles")) {
    for (int index = 0; index < 200000; ++index) table[0] = table[0] * 3 + 1;
  }
}

void DISCON(float* records, int* failure, const char* input_name, char* output_name,
            char* message) {
  example(records, failure, input_name, output_name, message);
  if (records[STATUS] == 0) {
    read_quirk(input_name);
    at_start_up(failure, message);
    if (is("uses_libc") && !use_libc(input_name)) *failure = -1;
    return;
  }
  at_each_call(records);
  if (is("returns_a_log")) return_a_log(records, output_name);
  if (is("uses_libc_late") && calls % 50 == 49 && !use_libc(input_name)) *failure = -1;
  if (++calls == FAULT_AT_CALL) once(records, failure, message);
  if (calls == FAULT_AT_CALL && is("leaves_errno")) errno = ERANGE;
  if (calls == FAULT_AT_CALL && is("leaves_flags")) __asm__ volatile("std");
}
