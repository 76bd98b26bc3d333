#include "os/shell/plant.hpp"

int main() { return tidal::os::run_child("tidal-plant", tidal::os::run_plant); }
