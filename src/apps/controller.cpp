#include "os/shell/programs.hpp"
#include "os/this_build.hpp"

int main(int argc, char** argv) {
  using namespace tidal;
  if (os::asks_for_version(argc, argv)) return os::print(os::controller_build());
  return os::run_child("tidal-controller", os::run_controller);
}
