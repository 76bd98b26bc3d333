// Fills this gateway's gaps with what the others saw. It asks each of them for every period that
// has ended, one at a time and oldest first, and gives the answers to the log. So a
// gateway that was down, or has a new disk, comes to give the same report as the others.
//
// That waits for periods to settle, and a disk may be replaced sooner. So whenever either gateway
// has been away, or the other is about to leave, a *sweep* first copies the other's records as
// they stand, the running period too.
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

  // `ledger` says which other gateways there are, and which are in touch. `trail` says which have
  // lost their disks, as every start adds to it.
  EnergyBackfill(EnergyRecorder& recorder, EventLoop& loop, PeerTransport transport,
                 const Ledger& ledger, const Ledger& trail);

  void advance();
  std::string answer(std::string_view message);

  // Whether this disk has what that gateway's had after the two were last apart.
  [[nodiscard]] bool has_all_of(std::uint16_t gateway) const;
  // The same for every gateway that is in touch and is not leaving.
  [[nodiscard]] bool is_complete() const;
  // Whether a gateway has come back empty, and neither sweeps nor has asked for all that it lost,
  // or the others' clocks are behind. Neither would keep this one from leaving.
  [[nodiscard]] bool has_only_copy() const;

 private:
  // The copying of one length of period from one gateway.
  struct BackfillSource {
    std::uint16_t gateway = 0;
    PeriodLength length{};
    UtcTime asked_until;  // it has no more before this
    LocalTime due;        // never, while a question is under way
    int empty_replies = 0;
    // The mark of what is merged may have been made while the clocks were ahead, and nothing shows
    // that once its time has come. So after a start, all is asked for once more, when the rest is
    // in.
    bool is_rechecked = false;
    bool starts_over = false;
  };

  struct Sweep {
    const LedgerPeer* peer = nullptr;
    std::uint64_t parting = 0;  // that it follows
    int reopening = 0;          // of the log that it fills
    UtcTime began;
    PeriodLength length = ten_minutes;  // and then days
    std::map<PeriodLength, UtcTime> copied_until;
    std::optional<EnergyPeriod> unmerged;
    LocalTime due;  // never, while a step is under way
    bool is_synced = false;
  };

  [[nodiscard]] bool is_done(const Sweep& sweep) const;
  void note_losses();
  void keep_losses();
  void advance(Sweep& sweep);
  void ask(Sweep& sweep, UtcTime merged);
  void take(Sweep& sweep, std::optional<EnergyPeriod> period);
  void merge(Sweep& sweep, EnergyPeriod period);
  [[nodiscard]] Worker::Failed retry_later(LocalTime& due);

  void ask(BackfillSource& source, UtcTime from, UtcTime to);
  void take(BackfillSource& source, UtcTime to, const std::string& reply);

  EnergyRecorder& recorder_;
  EventLoop& loop_;
  PeerTransport transport_;
  const Ledger& ledger_;
  const Ledger& trail_;
  std::vector<Sweep> sweeps_;
  std::vector<BackfillSource> sources_;
  RecordsByPeer peers_;
  std::optional<RecordsByPeer> saved_peers_;  // none until they have been read
  LocalTime keeping_due_ = LocalTime::min();  // never, while they are being read or saved
  // By gateway and length: the last question, and its answer once that has been looked up.
  std::map<std::pair<std::uint16_t, std::int64_t>, std::pair<std::string, std::string>> answers_;
};

}  // namespace tidal::gateway
