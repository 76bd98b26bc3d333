// Keeps this gateway's energy log a superset of the others'. A *sweep* asks another gateway for the
// records that have changed since the last, until it has no more, and merges them. No date comes
// into that, so a gateway with a new disk gets every record, whatever any clock says.
//
// There is a sweep every 20 s. There is also one at once whenever either gateway has been
// away, or the other is about to leave, and that one ends with a sync of this disk.
//
// A question must be answered at once, and the log is on a disk. So a gateway answers a new
// question with nothing, looks up the answer, and gives it when asked again.
#pragma once

#include "gateway/energy/recorder.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class EnergyBackfill {
 public:
  static constexpr std::string_view prefix = "meters ";  // of its messages

  // `ledger` says which other gateways there are, and which are in touch.
  EnergyBackfill(EnergyRecorder& recorder, EventLoop& loop, PeerTransport transport,
                 const Ledger& ledger);

  void advance();
  std::string answer(std::string_view message);

  // Whether this disk has what that gateway's had after the two were last apart.
  [[nodiscard]] bool has_all_of(std::uint16_t gateway) const;
  // The same for every gateway that is in touch. One that is leaving need only have been swept
  // once.
  [[nodiscard]] bool is_complete() const;

 private:
  // It changes whenever the other log may have records that this one lacks.
  struct Occasion {
    std::uint64_t parting = 0;
    int reopening = 0;  // of this gateway's log

    friend bool operator==(const Occasion&, const Occasion&) = default;
  };

  struct Sweep {
    const LedgerPeer* peer = nullptr;
    Occasion asked_on;                  // when the question that is under way was first asked
    std::optional<Occasion> synced_on;  // the same, of the last that was merged and synced
    std::string question;               // that the other is looking up, if any
    LocalTime due;                      // never, while a step is under way
    bool is_resting = false;            // so a new occasion need not wait for `due`
  };

  [[nodiscard]] Occasion occasion_for(const Sweep& sweep) const;
  void begin(Sweep& sweep);
  void ask(Sweep& sweep);
  void merge(Sweep& sweep, const std::string& reply);
  void end(Sweep& sweep);
  [[nodiscard]] Worker::Failed retry_later(Sweep& sweep);

  EnergyRecorder& recorder_;
  EventLoop& loop_;
  PeerTransport transport_;
  const Ledger& ledger_;
  std::vector<Sweep> sweeps_;
  // By gateway: its last question, and the answer once that has been looked up.
  std::map<std::uint16_t, std::pair<std::string, std::string>> answers_;
};

}  // namespace tidal::gateway
