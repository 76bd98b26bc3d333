// A browser sends a request again by itself if a connection that it had used before fails, and does
// not tell the page. The copy goes to the same gateway, at once. So a page gives each change a
// random `call` in its query, and a copy gets the first one's answer in place of being served.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "gateway/http/messages.hpp"

namespace tidal::gateway {

class ResentCalls {
 public:
  // For a new `name`, what to answer that call with. None for a copy, which gets the same answer.
  std::optional<Respond> admit(const std::string& name, const Respond& respond);
  void forget(const std::string& name);

 private:
  struct KnownCall {
    std::string name;
    std::optional<HttpResponse> answer;
    std::vector<Respond> waiting;
  };

  std::deque<std::shared_ptr<KnownCall>> calls_;  // oldest first
};

}  // namespace tidal::gateway
