#include "migration/folders/migrate.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include <future>

#include "core/control/shipped_laws.hpp"
#include "gateway/locks/witness_keeper.hpp"
#include "gateway/store/database.hpp"
#include "gateway/store/ledger_file.hpp"
#include "migration/folders/gateway_files.hpp"
#include "migration/folders/store_conversion.hpp"
#include "migration/folders/stores.hpp"
#include "migration/ledger_rows.hpp"
#include "migration/old_data.hpp"
#include "migration/records.hpp"
#include "os/pack.hpp"
#include "os/shell/programs.hpp"
#include "os/store.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;
using gateway::Database;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::ThrowsMessage;

constexpr const char* replica = "turbine-0-seat-0";
constexpr Format newer_format = newest_format + 1;

void mark_as_newer(const fs::path& file) {
  Database::open_as_it_is(file).execute(fmt::format(
      "PRAGMA application_id = {}", 0x5464'0000 + newer_format * 0x100 + (0xff - newer_format)));
}

void expect_refusal(const OldData& data) {
  const Files before = files_in(data.path());
  EXPECT_THAT([&] { migrate_machine(data.path()); },
              ThrowsMessage<InputError>(HasSubstr(fmt::format("format {}", newer_format))));
  EXPECT_TRUE(files_in(data.path()) == before);
}

TEST(NewerData, InOneStoreLeavesTheWholeMachineUntouched) {
  const OldData data{11, {"gateway-0", "plant-0", replica}};
  fs::create_directory(data / "turbine-5-seat-0");
  os::DiskFile file{data / "turbine-5-seat-0/store", os::Store::file_bytes(1)};
  os::Store store{file, 1};
  ASSERT_TRUE(store.write(std::array{std::byte{7}}, newer_format) && store.sync());
  expect_refusal(data);
}

TEST(NewerData, InOneDatabaseLeavesTheWholeMachineUntouched) {
  for (const char* name :
       {"accounts.db", "audit.db", "idempotency.db", "history.db", "energy.db"}) {
    const OldData data{11, {"gateway-0", "plant-0", replica}};
    mark_as_newer(data / "gateway-0" / name);
    expect_refusal(data);
  }
}

TEST(NewerData, OrOldDataThatReachesAGatewayIsNeitherReadNorTakenForDamage) {
  const OldData data{11, {"gateway-0"}};
  mark_as_newer(data / "gateway-0/history.db");
  const Files before = files_in(data.path());
  EXPECT_THAT([&] { Database::open_or_replace(data / "gateway-0/history.db", {}); },
              ThrowsMessage<gateway::DiskError>(HasSubstr("newer build")));
  EXPECT_THAT([&] { Database::open_or_replace(data / "gateway-0/audit.db", {}); },
              ThrowsMessage<gateway::DiskError>(HasSubstr("earlier release")));
  EXPECT_TRUE(files_in(data.path()) == before);
}

TEST(OldData, IsConvertedOnceThoughAMachinesServicesStartTogether) {
  const OldData data{11, {"gateway-0", "plant-0", replica, "turbine-1-seat-0", "turbine-2-seat-0"}};
  std::array<std::future<void>, 3> services;
  for (auto& each : services) each = std::async(std::launch::async, migrate_machine, data.path());
  for (auto& each : services) EXPECT_NO_THROW(each.get());
  os::DiskFile file{data / replica / "store", os::StoreOf<DiskState>::file_bytes()};
  EXPECT_TRUE(os::StoreOf<DiskState>{file}.found());
}

// The second slot is found by the size of the first.
TEST(OldData, HasItsWitnessedLocksInEitherSlot) {
  for (const std::size_t damaged : {0U, 1U}) {
    const OldData data{12, {"gateway-0"}};
    const fs::path page = data / "gateway-0/witness-0";
    std::string bytes = bytes_in(page);
    ++bytes.at(damaged * bytes.size() / 2);
    write_text(page, bytes);
    migrate_machine(data.path());
    EXPECT_EQ(gateway::WitnessFile{data / "gateway-0"}.load().at(2).entry.locks().size(), 2);
  }
}

DiskState stored_in(const fs::path& folder) {
  os::DiskFile file{folder / "store", os::StoreOf<DiskState>::file_bytes()};
  return os::StoreOf<DiskState>{file}.found().value();
}

// Turbine 0 runs the first law and turbine 5 the second, each with a parameter of its own.
TEST(OldData, NamesTodaysShippedLawsAndKeepsTheirParameters) {
  for (const int format : {10, 11, 12, 13}) {
    const OldData data{format, {"gateway-0", replica, "turbine-5-seat-0"}};
    migrate_machine(data.path());
    const gateway::WitnessCopies copies = gateway::WitnessFile{data / "gateway-0"}.load();
    for (const auto& [turbine, law, parameter, value] :
         {std::tuple{0U, pitch_and_brake, 0U, 177}, {5U, storm_control, 7U, 2'500}}) {
      SCOPED_TRACE(fmt::format("turbine {} in format {}", turbine, format));
      const SetpointState state =
          stored_in(data / fmt::format("turbine-{}-seat-0", turbine)).setpoint_state;
      EXPECT_EQ(state.configuration.law, fingerprint_of(law));
      EXPECT_EQ(state.configuration.format, oldest_format);
      EXPECT_EQ(state.in_force.setpoints.tuning_for(law.family()).at(parameter), value);
      if (format < 12) continue;
      EXPECT_EQ(copies.at(turbine).entry.law, state.configuration.law);
      EXPECT_EQ(copies.at(turbine).entry.values, state.newest_setpoints());
      EXPECT_EQ(copies.at(turbine).entry.seal.top, state.seal.top);
    }
  }
}

TEST(OldData, IsLookedAtWithoutAChangeWhileTheOldBuildHasIt) {
  for (const int format : {10, 11, 12, 13}) {
    const OldData data{format, {"gateway-0", "plant-0", replica}};
    const os::Descriptor held = os::lock_folder(data / replica);
    const Files before = files_in(data.path());
    EXPECT_TRUE(has_old_stores(data.path()));
    EXPECT_THAT(laws_after_migration(data.path()),
                ElementsAre(Pair(data / replica, fingerprint_of(pitch_and_brake))));
    EXPECT_TRUE(files_in(data.path()) == before);
  }
}

TEST(OldData, OfAWitnessOnAFullDiskIsNeverTakenForEmpty) {
  const OldData data{13, {"gateway-0"}};
  {
    const FullDisk full{100};
    EXPECT_NO_THROW(migrate_machine(data.path())) << "it must still relay a stop";
  }
  EXPECT_THROW(gateway::WitnessFile{data / "gateway-0"}.load(), std::runtime_error);
  migrate_machine(data.path());
  EXPECT_EQ(gateway::WitnessFile{data / "gateway-0"}.load().at(2).entry.locks().size(), 2);
  EXPECT_NE(gateway::WitnessFile{data / "gateway-0"}.load().at(3).note.latch.since, Cycle{});
}

TEST(NewerData, InARunIsRefused) {
  const ScratchFolder run;
  write_text(run / "run.json", nlohmann::json{{"format", newer_format}}.dump());
  EXPECT_THAT([&] { read_any_run_info(run.path()); },
              ThrowsMessage<InputError>(HasSubstr(fmt::format("format {}", newer_format))));
}

TEST(Migration, HappensOnce) {
  const OldData data{10, {"gateway-0", "plant-0", replica}};
  migrate_machine(data.path());
  database_formats(data / "gateway-0");  // SQLite makes an empty log for a file that it reads
  const Files migrated = files_in(data.path());
  migrate_machine(data.path());
  EXPECT_TRUE(files_in(data.path()) == migrated);
}

TEST(Migration, TakesTheOtherSlotIfOneIsTorn) {
  for (const std::streamoff slot : {0, 4096}) {
    const OldData data{11, {replica}};
    std::fstream{data / replica / "store"}.seekp(slot + 30) << "torn";
    migrate_machine(data.path());
    os::DiskFile file{data / replica / "store", os::StoreOf<DiskState>::file_bytes()};
    const DiskState state = os::StoreOf<DiskState>{file}.found().value_or(DiskState{});
    EXPECT_EQ(state.setpoint_state.in_force.setpoints.power_limit_w, 123'000);
  }
}

TEST(Migration, OnAFullDiskLosesNothingAndSucceedsLater) {
  const OldData data{11, {"gateway-0", replica}};
  const std::string store = bytes_in(data / replica / "store");
  {
    const FullDisk full{100};
    EXPECT_THAT([&] { migrate_folder(data / replica); },
                ThrowsMessage<InputError>(HasSubstr("nothing is lost")));
    EXPECT_NO_THROW(migrate_folder(data / "gateway-0")) << "it must still relay a stop";
  }
  EXPECT_EQ(bytes_in(data / replica / "store"), store);
  EXPECT_THAT(database_formats(data / "gateway-0"), ElementsAre(11));
  migrate_machine(data.path());
  EXPECT_THAT(store_formats(data / replica / "store"), ElementsAre(oldest_format));
  EXPECT_THAT(database_formats(data / "gateway-0"), ElementsAre(oldest_format));
}

TEST(Migration, LeavesAStoreAloneWhileAnotherProcessHasIt) {
  const OldData data{11, {replica}};
  const os::Descriptor held = os::lock_folder(data / replica);
  EXPECT_THROW(migrate_machine(data.path()), InputError);
  EXPECT_THAT(store_formats(data / replica / "store"), ElementsAre(11));
}

TEST(Migration, GivesNoDamagedEntryANewChecksum) {
  const OldData data{10, {"gateway-0"}};
  Database::open_as_it_is(data / "gateway-0/accounts.db")
      .execute("UPDATE entries SET body = replace(body, '2400000', '2900000')");
  migrate_machine(data.path());
  EXPECT_FALSE(fs::exists(data / "gateway-0/accounts.db"));
  EXPECT_TRUE(fs::exists(data / "gateway-0/accounts.db.damaged"));
}

TEST(Migration, GivesTheWitnessTheLocksOfALedgerThatIsDamagedElsewhere) {
  const OldData data{10, {"gateway-0"}};
  Database::open_as_it_is(data / "gateway-0/accounts.db")
      .execute("UPDATE entries SET body = replace(body, '2400000', '2900000')");
  migrate_machine(data.path());
  EXPECT_EQ(gateway::WitnessFile{data / "gateway-0"}.load().at(2).entry.locks().size(), 2);
}

std::ptrdiff_t proofs_after_migration(const OldData& data) {
  migrate_machine(data.path());
  const std::size_t value_bytes = os::plant_store_bytes(8);
  os::DiskFile file{data / "plant-0/store", os::Store::file_bytes(value_bytes)};
  const os::Store store{file, value_bytes};
  Decoder decoder{store.found().value(), store.found_format()};
  std::vector<os::SavedTurbine> turbines;
  EXPECT_TRUE(os::unpack(decoder, turbines) && !turbines.empty());
  return std::ranges::count_if(turbines, [](const auto& it) { return it.state.proof.has_value(); });
}

// Returns the one file that they are in.
fs::path add_records(const OldData& data, int format) {
  fs::copy(fmt::format("{}/format-{}/up/run/records", TIDAL_FIXTURES, format), data / "records");
  return data / "records/host-0.000000.rec";
}

// The store is the same in each case: its last two saves are alike, as a kill can leave them too.
TEST(Migration, GivesTurbinesProofOnlyIfTheirPlantWasShutDown) {
  for (const int format : {2, 10, 11}) {
    const OldData stopped{format, {"plant-0"}};
    add_records(stopped, format);
    EXPECT_GT(proofs_after_migration(stopped), 0) << format;

    const OldData killed{format, {"plant-0"}};
    const fs::path records = add_records(killed, format);
    fs::resize_file(records, fs::file_size(records) / 2);
    EXPECT_EQ(proofs_after_migration(killed), 0) << format;

    const OldData of_another_run{format, {"plant-0"}};
    add_records(of_another_run, format == 11 ? 10 : 11);
    EXPECT_EQ(proofs_after_migration(of_another_run), 0) << format;
    EXPECT_EQ(proofs_after_migration({format, {"plant-0"}}), 0) << format;
  }
}

TEST(Migration, MakesTheSameLedgerAtEachGateway) {
  const OldData data{10, {"gateway-0", "gateway-1"}};
  migrate_machine(data.path());
  const auto entries_of = [&](const char* folder) {
    std::vector<nlohmann::json> segments;
    gateway::LedgerFile{data / folder / "accounts.db"}.read_all(
        [&](const gateway::LogSegment& segment) { segments.emplace_back(segment); });
    return segments;
  };
  EXPECT_THAT(nlohmann::json(entries_of("gateway-0")).dump(), HasSubstr(R"(\"ordinal\":1,)"));
  EXPECT_EQ(entries_of("gateway-0"), entries_of("gateway-1"));
}

// Turbine 2 has two locks, and turbine 1 had one that was removed.
TEST(Migration, GivesTheWitnessTheOpenLocksButReplacesNothingThatItKnows) {
  for (const int format : {10, 11}) {
    const OldData data{format, {"gateway-0"}};
    migrate_machine(data.path());
    gateway::WitnessFile witness{data / "gateway-0"};
    gateway::WitnessCopies copies = witness.load();
    EXPECT_EQ(copies.at(1).entry, gateway::WitnessEntry{});
    EXPECT_TRUE(copies.at(2).entry.is_inherited);
    EXPECT_EQ(copies.at(2).entry.locks().size(), 2);

    copies[2].entry = {.seal = {.top = Mark{9}}};
    ASSERT_TRUE(witness.save({{2, copies[2]}}));
    const OldData put_back{format, {"gateway-0"}};
    fs::copy(data / "gateway-0/witness", put_back / "gateway-0");
    migrate_machine(put_back.path());
    EXPECT_TRUE(std::ranges::equal(gateway::WitnessFile{put_back / "gateway-0"}.load(), copies, {},
                                   &gateway::WitnessCopy::entry, &gateway::WitnessCopy::entry));
  }
}

TEST(OldExportOrder, FromAfterARollbackOutranksAllThatWereNumbered) {
  std::array<std::string, 4> bodies{R"({"ordinal":1})", R"({"ordinal":900})", R"({"ordinal":800})",
                                    R"({"ordinal":1})"};
  std::vector<ExportOrderRow> orders;
  orders.reserve(bodies.size());
  for (std::string& body : bodies) orders.push_back({{std::ssize(orders), 7}, &body});
  number_orders_since_rollback(orders);
  EXPECT_EQ(bodies[0], R"({"ordinal":1})");
  EXPECT_EQ(bodies[3], R"({"ordinal":901,"replaces":[800,900]})");
}

TEST(OldShelving, BeginsAtItsCycleAndOutlastsAnyChangeOfTheCycleLength) {
  EXPECT_EQ(upgraded_body("alarm", 0, R"([["safe_stop",3,391,618,3,0,17,1618,"erin","no boat"]])"),
            R"([["safe_stop",3,391,618,3,0,17,1618,"erin","no boat",618,60000000000,false]])");
}

// The holder `unknown:7` has the id 7.
LedgerRowV11 lock_row(const std::string& positions) {
  return {1, 10, "lock", R"({"holder":"unknown:7","turbines":[4])" + positions + "}"};
}

TEST(OldLock, IsOpenUntilAnEntryNamesItsOwn) {
  const auto ending = [](int tick) {
    return LedgerRowV11{2, 20, "lock_ended", fmt::format(R"({{"entries":[[4,{},1]]}})", tick)};
  };
  EXPECT_THAT(open_locks({ending(9), lock_row("")}), ElementsAre(Pair(4, ElementsAre(7))));
  EXPECT_THAT(open_locks({ending(10), lock_row("")}), IsEmpty());
}

TEST(OldLock, EndsOnlyByItsHoldersLaterUnlockInTheSameGeneration) {
  const auto is_open_after = [](const char* kind, int id, const char* position) {
    const std::string end =
        fmt::format(R"({{"id":{},"turbines":[4],"positions":[{}]}})", id, position);
    return !open_locks({lock_row(R"(,"positions":[[100,55,3]])"), {2, 20, kind, end}}).empty();
  };
  EXPECT_FALSE(is_open_after("unlock", 7, "[100,55,4]"));
  EXPECT_TRUE(is_open_after("unlock", 7, "[100,55,2]"));
  EXPECT_TRUE(is_open_after("unlock", 7, "[100,56,4]"));
  EXPECT_TRUE(is_open_after("unlock", 8, "[100,55,4]"));
  EXPECT_FALSE(is_open_after("lock_removed", 7, "[0,0,0,[55,3]]"));
  EXPECT_TRUE(is_open_after("lock_removed", 7, "[0,0,0,[55,2]]"));
  EXPECT_TRUE(is_open_after("lock_removed", 7, "[200,55,9]")) << "it names no lock";
}

}  // namespace
}  // namespace tidal::migration
