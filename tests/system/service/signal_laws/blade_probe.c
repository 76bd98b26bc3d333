// The example's DISCON controller, which also pitches each blade by an amount that shows what it
// was told of that blade and of the azimuth. all_signals_test.py works out the same amounts.
#define DISCON example_discon
#include "../../../../examples/discon/controller.c"
#undef DISCON

// The records' numbers in Bladed's manual.
static const int pitch[] = {4, 33, 34}, moment[] = {30, 31, 32}, demand[] = {42, 43, 44};
static const int azimuth = 60, is_individual = 28, blades = 61;

void DISCON(float* records, int* failure, const char* input_name, const char* output_name,
            char* message) {
  example_discon(records, failure, input_name, output_name, message);
  if (records[is_individual - 1] != 1 || records[blades - 1] != 3) return;
  double offsets_rad[3], mean_rad = 0;
  for (int blade = 0; blade < 3; ++blade) {
    offsets_rad[blade] = records[pitch[blade] - 1] / 20 + records[moment[blade] - 1] / 1e8 +
                         records[azimuth - 1] * (float)blade / 300;
    mean_rad += offsets_rad[blade] / 3;
  }
  for (int blade = 0; blade < 3; ++blade) {
    records[demand[blade] - 1] = (float)(records[PITCH_DEMAND_RAD] + offsets_rad[blade] - mean_rad);
  }
}
