#include "gateway/server/serve.hpp"

int main() {
  using namespace tidal;
  return os::run_child("tidal-gateway", [](const os::Inheritance& inheritance) {
    gateway::serve(inheritance.brief<os::GatewayBrief>(), inheritance.lab(), inheritance.demo());
  });
}
