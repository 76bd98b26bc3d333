/* The interface of a turbine driver in a shared library. It is C99, and needs nothing of Tidal's.
 * examples/driver has a whole driver.
 *
 * Tidal makes one turbine's calls one at a time, and never on the thread that runs the cycle, so a
 * call may wait for the device. It must return in the end, and must not throw. Each turbine's
 * driver runs in a process of its own, so turbines share no state.
 *
 * A call that can fail returns NULL on success, and otherwise a message for the operator, which
 * must stay valid until the next call for that turbine.
 */
#ifndef TIDAL_DRIVER_H
#define TIDAL_DRIVER_H

#ifdef __cplusplus
extern "C" {
#endif

#define TIDAL_DRIVER_VERSION 1

struct TidalSignal {
  const char* name;
  const char* unit; /* as in the map; "" if it has none */
};

#define TIDAL_NO_VALUE 0 /* nothing was read this time, so the last value grows older */
#define TIDAL_GOOD 1
#define TIDAL_INVALID 2 /* the device knows that the sensor is broken */

struct TidalValue {
  double value;  /* in the signal's unit; a fault is present unless this is 0 */
  double age_ms; /* how long ago it was measured, if the device says */
  int quality;
};

/* This and all that it points to stay valid until tidal_driver_close. */
struct TidalSetup {
  const char* settings; /* from the map, for the driver to interpret */
  int input_count;
  /* The map's inputs, then its faults, and last "second_speed" and "overspeed_switch". The speeds
   * must come from two sensors. Unlike a fault, the switch must read 0 once it has tripped. */
  const struct TidalSignal* inputs;
  int output_count;
  const struct TidalSignal* outputs;
};

/* Define this as TIDAL_DRIVER_VERSION. */
extern const int tidal_driver_version;

/* Sets *handle, which the other calls get. It must change nothing in the device, because the
 * commissioning check opens, reads and closes. In service, it is tried until it succeeds. */
const char* tidal_driver_open(const struct TidalSetup* setup, void** handle);

/* Fills in one element for each input, and the scan counter. They arrive zeroed. After a failure
 * none is used.
 *
 * The scan counter is a number that the device's own program changes each time it runs, such as a
 * count or the time of its last measurement. While that stands still every input grows older, and
 * until it has changed once none is used. Never count in the driver: a device that has frozen
 * would then pass for a healthy one.
 *
 * No demand can be written during a read. If one hangs, the driver was quick to open, and it
 * has answered a read before, Tidal kills the process and starts it again. */
const char* tidal_driver_read(void* handle, struct TidalValue* inputs,
                              struct TidalValue* scan_counter);

/* Gets one value for each output, within its range. Feed the device's watchdog here and nowhere
 * else, so that the device stops the turbine by itself if Tidal dies.
 *
 * Return success only once the device has taken the values, and keep none to send later: an old
 * demand could move a turbine that has been locked since. If the demand grows 200 ms old during the
 * call, Tidal kills the process and starts it again, so a timeout of 100 ms is wise. What a
 * TCP socket has not delivered is discarded after a failure, and whenever it is closed, provided
 * that the C library's socket() made it. */
const char* tidal_driver_write(void* handle, const double* outputs);

/* Makes the device stop the turbine by itself. It is called when demands have ceased, again and
 * again until it succeeds, again if the device has been away since, and once when Tidal ends after
 * a demand. */
const char* tidal_driver_safe_state(void* handle);

/* Follows each call of tidal_driver_safe_state, with one element for each output. Write those that
 * are TIDAL_GOOD, leave the others alone, and do not feed the watchdog. Unless the map says
 * otherwise, that is a pitch demand of 90 degrees. */
const char* tidal_driver_write_safe_values(void* handle, const struct TidalValue* safe);

/* Like tidal_driver_open, it must change nothing in the device. */
void tidal_driver_close(void* handle);

#ifdef __cplusplus
}
#endif

#endif
