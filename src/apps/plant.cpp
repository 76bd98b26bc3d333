#include "os/shell/programs.hpp"

int main() { return tidal::os::run_child("tidal-plant", tidal::os::run_plant); }
