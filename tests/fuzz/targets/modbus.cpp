// Every Modbus frame gets one well-formed reply, whatever came before it, and asks nothing of a
// turbine that an operator could not.
#include "fuzz/target.hpp"
#include "gateway/modbus/device.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::fuzz {
namespace {

using namespace gateway;
using namespace gateway::modbus;
using namespace std::string_view_literals;

constexpr TurbineId turbines = 7;

// The parsers throw at anything out of range, and nothing here catches that.
void accept_call(const HttpRequest& call, const Respond& respond) {
  if (call.target.ends_with("restart")) {
    parse_restart(call.body, {turbines});
  } else {
    parse_setpoints(call.body, {turbines}, {});
  }
  respond(json_response("{}"));
}

}  // namespace

std::vector<Input> seeds() {
  return {input_of("ab\0\0\0\6\1\4\0\144\0\175"sv), input_of("ab\0\0\0\6\1\6\0\22\0\1"sv),
          input_of("ab\0\0\0\13\1\20\0\163\0\2\4\1\0\2\0"sv)};
}

std::size_t try_input(Bytes input) {
  const ArrayView array{turbines, 10ms};
  Device device{array, accept_call, "fuzz"};
  std::span rest{reinterpret_cast<const std::uint8_t*>(input.data()), input.size()};
  while (rest.size() >= prefix_bytes) {
    const std::size_t bytes = frame_bytes(rest.first<prefix_bytes>());
    if (bytes == 0 || bytes > rest.size()) break;
    const Frame request{rest.data(), rest.data() + bytes};
    int replies = 0;
    device.handle(request, "", {}, {}, [&](const Frame& reply) {
      ++replies;
      ensure(reply.size() > prefix_bytes &&
                 frame_bytes(std::span{reply}.first<prefix_bytes>()) == reply.size(),
             "a reply is malformed");
      ensure(reply[0] == request[0] && reply[1] == request[1], "a reply is to another request");
    });
    ensure(replies == 1, "a request was not answered once");
    rest = rest.subspan(bytes);
  }
  return 0;
}

}  // namespace tidal::fuzz
