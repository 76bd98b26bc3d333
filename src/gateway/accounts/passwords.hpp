// Passwords are hashed with Argon2id, which takes 64 MiB and a tenth of a second on purpose. So it
// is done off the loop, for one password at a time, and the queue has an end.
#pragma once

#include "gateway/storage/worker.hpp"

namespace tidal::gateway {

// `least` is for tests, which hash thousands of passwords.
enum class HashCost : std::uint8_t { full, least };

class Passwords {
 public:
  Passwords(Loop& loop, HashCost cost);

  [[nodiscard]] bool is_busy() const;

  void hash(std::string password, std::function<void(const std::string&)> done,
            Worker::Failed failed);

  // An empty hash matches nothing, but takes as long: the time does not tell which names exist.
  void verify(std::string password, std::string hash, std::function<void(bool)> done,
              Worker::Failed failed);

 private:
  HashCost cost_;
  Worker worker_;
};

}  // namespace tidal::gateway
