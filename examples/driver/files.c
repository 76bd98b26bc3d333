/* A driver for a device whose program keeps each signal in a file with a number in it. The map's
 * `settings` is the folder. The device must keep changing the file `scan_counter`, and must stop
 * the turbine when the file `heartbeat` holds 0 or stops changing. The files `rotor_speed` and
 * `second_speed` must come from two sensors, and `overspeed_switch` must hold 0 once that has
 * tripped. With the package installed, build it with:
 *
 *   cc -shared -fPIC files.c -o libfiles.so
 */
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "tidal_driver.h"

const int tidal_driver_version = TIDAL_DRIVER_VERSION;

struct Turbine {
  const struct TidalSetup* setup;
  int heartbeat;
  char message[200];
};

/* tidal_driver_open sees to it that every path fits. */
struct Path {
  char text[4096];
};

static struct Path path_of(const struct Turbine* turbine, const char* name) {
  struct Path path;
  snprintf(path.text, sizeof path.text, "%s/%s", turbine->setup->settings, name);
  return path;
}

static const char* failure(struct Turbine* turbine, const char* verb, const char* name) {
  snprintf(turbine->message, sizeof turbine->message, "cannot %s the file %s: %s", verb, name,
           strerror(errno));
  return turbine->message;
}

static void read_file(const struct Turbine* turbine, const char* name, struct TidalValue* read) {
  const struct Path path = path_of(turbine, name);
  FILE* file = fopen(path.text, "r");
  if (file == NULL) return;
  read->quality = fscanf(file, "%lf", &read->value) == 1 ? TIDAL_GOOD : TIDAL_INVALID;
  fclose(file);
}

/* The file is replaced whole. If it were written in place, the device could find it empty, and
 * take that for a demand of zero. */
static const char* write_file(struct Turbine* turbine, const char* name, double value) {
  const struct Path draft = path_of(turbine, ".tidal-draft");
  const struct Path path = path_of(turbine, name);
  FILE* file = fopen(draft.text, "w");
  if (file == NULL) return failure(turbine, "write", name);
  const int printed = fprintf(file, "%.9g\n", value);
  if (fclose(file) != 0 || printed <= 0) return failure(turbine, "write", name);
  return rename(draft.text, path.text) == 0 ? NULL : failure(turbine, "write", name);
}

const char* tidal_driver_open(const struct TidalSetup* setup, void** handle) {
  if (setup->settings[0] == '\0') return "give the device's folder as `settings`";
  if (strlen(setup->settings) > 4000) return "the folder's name is too long";
  struct Turbine* turbine = calloc(1, sizeof *turbine);
  if (turbine == NULL) return "out of memory";
  turbine->setup = setup;
  *handle = turbine;
  return NULL;
}

const char* tidal_driver_read(void* handle, struct TidalValue* inputs,
                              struct TidalValue* scan_counter) {
  struct Turbine* turbine = handle;
  read_file(turbine, "scan_counter", scan_counter);
  if (scan_counter->quality == TIDAL_NO_VALUE) return failure(turbine, "read", "scan_counter");
  for (int i = 0; i < turbine->setup->input_count; ++i) {
    read_file(turbine, turbine->setup->inputs[i].name, &inputs[i]);
  }
  return NULL;
}

const char* tidal_driver_write(void* handle, const double* outputs) {
  struct Turbine* turbine = handle;
  for (int i = 0; i < turbine->setup->output_count; ++i) {
    const char* problem = write_file(turbine, turbine->setup->outputs[i].name, outputs[i]);
    if (problem != NULL) return problem;
  }
  turbine->heartbeat = turbine->heartbeat % 32767 + 1;
  return write_file(turbine, "heartbeat", turbine->heartbeat);
}

const char* tidal_driver_safe_state(void* handle) { return write_file(handle, "heartbeat", 0); }

const char* tidal_driver_write_safe_values(void* handle, const struct TidalValue* safe) {
  struct Turbine* turbine = handle;
  for (int i = 0; i < turbine->setup->output_count; ++i) {
    if (safe[i].quality != TIDAL_GOOD) continue;
    const char* problem = write_file(turbine, turbine->setup->outputs[i].name, safe[i].value);
    if (problem != NULL) return problem;
  }
  return NULL;
}

void tidal_driver_close(void* handle) { free(handle); }
