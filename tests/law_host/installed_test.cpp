// A site's folder of libraries, a host's server of them, and a replica's keeper.
#include <csignal>

#include "law/host/layout.hpp"
#include "law/library_keeper.hpp"
#include "law/library_server.hpp"
#include "law_host/rig.hpp"

namespace tidal::law {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Installed : testing::Test {
  [[nodiscard]] InstalledLibrary install(const std::string& name, const std::string& quirk) const {
    return install_library(laws, name,
                           gather_files(quirky_library, inputs.with_quirk(quirk), host_options));
  }
  void expect_refusal(const std::string& name, const std::string& quirk, const char* why) const {
    EXPECT_THAT([&] { (void)install(name, quirk); }, ThrowsMessage<InputError>(HasSubstr(why)));
  }

  static void damage(const fs::path& file) {
    std::string bytes = text_in(file);
    bytes.at(bytes.size() - 2) ^= 1;
    fs::remove(file);
    std::ofstream{file} << bytes;
  }

  static void overwrite(const fs::path& file, const std::string& bytes, std::ios::openmode mode) {
    fs::permissions(file, fs::perms::owner_write, fs::perm_options::add);
    std::ofstream{file, mode} << bytes;
  }

  InputFolder inputs;
  InputFolder site;
  fs::path laws = site.path / laws_folder_name;
};

TEST_F(Installed, ALawRunsFromACopyOfItsFolderOnItsOwnSystemLibraries) {
  (void)inputs.write("tables/torque", "8300");
  const LawFiles gathered =
      gather_files(quirky_library, inputs.with_quirk("reads tables/torque"), host_options);
  install_library(laws, "mine", gathered);
  fs::remove_all(inputs.path);
  fs::rename(laws, site.path / "copied");

  HostedLaw original{gathered};
  HostedLaw copy{find_library(site.path / "copied", gathered.fingerprint()).value().files()};
  expect_same_steps(original.law, copy.law, 0, 200);
  EXPECT_THAT(text_in("/proc/" + std::to_string(copy.library.process()) + "/maps"),
              AllOf(HasSubstr("copied/mine/system/libm.so.6"), HasSubstr("mine/system/libc.so.6")));
}

TEST_F(Installed, AStrayFileThatCannotBeOpenedFailsNoSync) {
  const InstalledLibrary library = install("mine", "none");
  fs::create_symlink("/proc/sys/vm/drop_caches", library.folder / "stray");  // nobody may read it
  EXPECT_TRUE(library.sync());
}

TEST_F(Installed, OneNameMeansOneSetOfBytes) {
  const Hash first = install("mine", "none").fingerprint;
  EXPECT_EQ(install("mine", "none").fingerprint, first);
  expect_refusal("mine", "other", "a new name");
  expect_refusal("twin", "none", "use mine");
  expect_refusal("pitch_and_brake", "other", "built-in");
  for (const char* name : {"", "..", "../up", "A", "a b", "a\"", "a23456789012345678901"}) {
    expect_refusal(name, "other", "a law's name");
  }
  ASSERT_EQ(installed_libraries(laws).size(), 1U);
  EXPECT_EQ(installed_libraries(laws).front().files().fingerprint(), first);
}

TEST_F(Installed, NoMoreAreTakenThanAReplicaCanReport) {
  for (std::size_t count = linked_laws().size(); count < limits::laws; ++count) {
    (void)install("law" + std::to_string(count), std::to_string(count));
  }
  expect_refusal("last", "last", "remove");
  remove_library(installed_libraries(laws).front());
  EXPECT_EQ(install("last", "last").name, "last");
}

TEST_F(Installed, AChangedBitInAnyFileIsFoundAndInstallingAgainMendsIt) {
  for (const char* file : {"library.so", "inputs/settings.txt", "system/libm.so.6", "manifest"}) {
    const InstalledLibrary library = install("mine", "none");
    EXPECT_EQ(library.files().fingerprint(), library.fingerprint);
    damage(library.folder / file);
    EXPECT_THROW((void)library.files(), InputError) << file;
  }
}

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> all;
  std::error_code gone;
  for (fs::directory_iterator thread{"/proc/" + std::to_string(parent) + "/task", gone}, end;
       thread != end; thread.increment(gone)) {
    std::ifstream list{thread->path() / "children"};
    for (pid_t child = 0; list >> child;) all.push_back(child);
  }
  return all;
}

std::string status_of(pid_t process, const std::string& field) {
  std::ifstream status{"/proc/" + std::to_string(process) + "/status"};
  std::string word;
  while (status >> word && word != field) continue;
  return status >> word ? word : "";
}

bool comes_true(const auto& holds) {
  for (const TrueTime end = os::true_now() + 120s; os::true_now() < end;) {
    if (holds()) return true;
    std::this_thread::sleep_for(100us);
  }
  return false;
}

bool is_reaped(pid_t process) {
  return comes_true([&] { return status_of(process, "State:").empty(); });
}

struct CopiedLaw {
  CopiedLaw(const LibraryServer& server, const InstalledLibrary& installed)
      : library(server.socket(), installed.fingerprint, host_options) {}

  HostedLibrary library;
  LibraryLaw law{library, host_options.cycle};
  pid_t its_template = std::stoi(status_of(library.process(), "PPid:"));
};

struct Served : Installed {
  LibraryServer server{laws, host_options};
};

TEST_F(Served, CopiesOfOneStartShareNoStateAndEachEqualsALoneProcess) {
  const InstalledLibrary library = install("mine", "none");
  CopiedLaw first{server, library};
  HostedLaw lone{library.files()};
  expect_same_steps(first.law, lone.law, 0, 200);

  CopiedLaw second{server, library};
  EXPECT_EQ(second.its_template, first.its_template);
  expect_same_steps(second.law, std::make_unique<HostedLaw>(library.files())->law, 0, 50);
  expect_same_steps(first.law, lone.law, 200, 250);
  ASSERT_TRUE(second.law.restore(checkpoint_of(lone.law)));
  expect_same_steps(second.law, lone.law, 250, 300);
}

TEST_F(Served, NothingThatIsWrittenOverItsFilesChangesARunningLawOrALaterCopy) {
  const InstalledLibrary library = install("mine", "none");
  const LawFiles files = gather_files(quirky_library, inputs.with_quirk("none"), host_options);
  CopiedLaw running{server, library};
  HostedLaw lone{files};
  for (int step = 0; const std::ios::openmode mode : {std::ios::in, std::ios::trunc}) {
    for (const auto& file : fs::recursive_directory_iterator{library.folder}) {
      if (file.is_regular_file()) overwrite(file, std::string(file.file_size(), '\xcc'), mode);
    }
    expect_same_steps(running.law, lone.law, step, step + 50);
    step += 50;
    CopiedLaw later{server, library};
    expect_same_steps(later.law, std::make_unique<HostedLaw>(files)->law, 0, 50);
  }
}

TEST_F(Served, ACopyOutlivesItsTemplateAndTheNextRequestStartsAnother) {
  const InstalledLibrary library = install("mine", "none");
  CopiedLaw first{server, library};
  kill(first.its_template, SIGKILL);
  CopiedLaw second{server, library};
  EXPECT_NE(second.its_template, first.its_template);
  expect_same_steps(first.law, second.law, 0, 200);
}

TEST_F(Installed, ATemplateThatStaysPausedIsReplaced) {
  const LibraryServer server{laws, {.programs = programs, .patience = 5s}};
  const InstalledLibrary library = install("mine", "none");
  CopiedLaw first{server, library};
  kill(first.its_template, SIGSTOP);
  ASSERT_TRUE(comes_true([&] { return status_of(first.its_template, "State:") == "T"; }));
  CopiedLaw second{server, library};
  EXPECT_NE(second.its_template, first.its_template);
  expect_same_steps(first.law, second.law, 0, 200);
}

// In a record that nothing writes, beside those that every call does.
void flip_a_bit_in(pid_t process) {
  const auto address = static_cast<std::streamoff>(heap_address + offsetof(HeapHeader, records) +
                                                   100 * sizeof(float));
  std::fstream memory{"/proc/" + std::to_string(process) + "/mem"};
  ASSERT_TRUE(memory.seekp(address).put(1).flush());
}

TEST_F(Served, ACopyWhoseStateIsDamagedBetweenCallsGivesNoResult) {
  CopiedLaw copy{server, install("mine", "none")};
  ASSERT_FALSE(run(copy.law, 0, 50).lost);
  flip_a_bit_in(copy.library.process());
  EXPECT_TRUE(run(copy.law, 50, 51).lost);
}

TEST_F(Served, ADamagedTemplateIsReplaced) {
  const InstalledLibrary library = install("mine", "none");
  CopiedLaw first{server, library};
  flip_a_bit_in(first.its_template);
  CopiedLaw second{server, library};
  EXPECT_NE(second.its_template, first.its_template);
  expect_same_steps(first.law, second.law, 0, 200);
}

TEST_F(Installed, ALibraryIsRefusedIfItsCopiesWouldShareMemory) {
  EXPECT_THAT([&] { (void)install("mine", "shares_memory"); },
              ThrowsMessage<LibraryRefused>(HasSubstr("may make: mmap")));
}

TEST_F(Served, ACopyIsConfinedAndItsFaultReachesNoOther) {
  const InstalledLibrary library = install("mine", "connects " + (site.path / "socket").string());
  CopiedLaw faulty{server, library};
  CopiedLaw other{server, library};
  const std::string held = "/proc/" + std::to_string(faulty.library.process()) + "/fd";
  for (const fs::directory_entry& each : fs::directory_iterator{held}) {
    EXPECT_THAT(fs::read_symlink(each), testing::StartsWith("pipe:"));
  }
  EXPECT_THAT(std::string{run(faulty.law, 0, 200).cause}, HasSubstr("no started law may make"));
  expect_same_steps(other.law, std::make_unique<HostedLaw>(library.files())->law, 0, 20);
}

TEST_F(Served, AReplicaIsToldWhyItGetsNoCopy) {
  const InstalledLibrary library = install("mine", "none");
  const auto expect_no_copy = [&](const HostOptions& options, const char* why) {
    EXPECT_THAT([&] { HostedLibrary(server.socket(), library.fingerprint, options); },
                ThrowsMessage<LibraryRefused>(HasSubstr(why)));
  };
  overwrite(library.folder / "library.so", "other", std::ios::in);
  expect_no_copy(host_options, "library.so has changed");
  remove_library(library);
  expect_no_copy(host_options, "no longer in");
  (void)install("mine", "none");
  expect_no_copy({.cycle = 20ms}, "other ratings, timing or signals");
}

// Its template is paused, so that the copy is not reaped and its last policy can be read.
TEST_F(Served, ACopyWhoseReplicaIsGoneLeavesRealTimeBeforeItFreesItsMemory) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  CopiedLaw copy{server, install("mine", "none")};
  const pid_t process = copy.library.process();
  copy.library.run_in_real_time();
  ASSERT_TRUE(copy.library.restore({}));
  ASSERT_EQ(os::priority_of(process), os::library_priority);

  kill(copy.its_template, SIGSTOP);
  ASSERT_TRUE(comes_true([&] { return status_of(copy.its_template, "State:") == "T"; }));
  kill(process, SIGIO);  // as when its lifeline closes
  ASSERT_TRUE(comes_true([&] { return status_of(process, "State:") == "Z"; }));
  EXPECT_EQ(sched_getscheduler(process) & ~SCHED_RESET_ON_FORK, SCHED_OTHER);
  kill(copy.its_template, SIGCONT);
  EXPECT_TRUE(is_reaped(process) && is_reaped(copy.its_template));
}

// The test's thread stands for the cycle's.
struct Keeper : Served {
  bool wakes_until(const auto& holds) {
    return comes_true([&] {
      keeper.update();
      return holds();
    });
  }
  bool offers(Hash wanted) {
    return wakes_until([&] { return keeper.laws().front().fingerprint == wanted; });
  }
  bool starts() {
    return wakes_until([&] { return law.prepare(); });
  }

  // The list of a thread's children can lack one while that thread ends, so this asks until it has.
  static pid_t only_copy() {
    std::vector<pid_t> copies;
    EXPECT_TRUE(comes_true([&] {
      const std::vector<pid_t> templates = children();
      if (templates.size() == 1) copies = children_of(templates.front());
      return copies.size() == 1;
    }));
    return copies.at(0);
  }
  static std::vector<pid_t> children() { return children_of(getpid()); }

  GroupKeeper group{server.socket(), 1};
  LibraryKeeper keeper{laws, group, host_options, "test"};
  RunningLaw& law = *keeper.laws().front().law;
};

TEST_F(Keeper, RunsALibraryOnlyWhileItIsWanted) {
  const InstalledLibrary library = install("mine", "none");
  ASSERT_TRUE(offers(library.fingerprint));
  EXPECT_TRUE(children().empty());
  EXPECT_TRUE(law.step(reading(0)).lost);

  ASSERT_TRUE(starts());
  const pid_t copy = only_copy();
  law.reset();
  expect_same_steps(law, std::make_unique<HostedLaw>(library.files())->law, 0, 200);
  EXPECT_TRUE(wakes_until([&] { return status_of(copy, "State:").empty() && children().empty(); }));
  remove_library(library);
  EXPECT_TRUE(offers(Hash{}));
}

// Two replicas that went on from blank states would agree with each other.
TEST_F(Keeper, StepsALibraryThatItStartedAgainOnlyFromACheckpoint) {
  const InstalledLibrary library = install("mine", "none");
  ASSERT_TRUE(offers(library.fingerprint) && starts());
  const pid_t first = only_copy();
  HostedLaw peer{library.files()};
  law.reset();
  expect_same_steps(law, peer.law, 0, 50);

  kill(first, SIGKILL);
  ASSERT_TRUE(wakes_until([&] { return !law.prepare(); }) && starts());
  EXPECT_TRUE(law.step(reading(50)).lost);
  ASSERT_TRUE(law.restore(checkpoint_of(peer.law)));
  expect_same_steps(law, peer.law, 50, 100);
}

TEST_F(Served, OneThreadKeepsAGroupsLibrariesAndAHangingStartHoldsUpNoOther) {
  const HostOptions options{.programs = programs, .start_up_budget = 1h};
  const InstalledLibrary stuck = install("a", "none");
  const InstalledLibrary sound = install("b", "other");
  const CopiedLaw copy{server, stuck};
  GroupKeeper group{server.socket(), 50};
  std::deque<LibraryKeeper> keepers;
  const int threads = std::stoi(status_of(getpid(), "Threads:"));
  while (keepers.size() < 50) keepers.emplace_back(laws, group, options, "test");
  EXPECT_LE(std::stoi(status_of(getpid(), "Threads:")), threads + 1);

  kill(copy.its_template, SIGSTOP);
  ASSERT_TRUE(comes_true([&] { return status_of(copy.its_template, "State:") == "T"; }));
  ASSERT_EQ(keepers.back().laws()[1].fingerprint, sound.fingerprint);
  EXPECT_FALSE(keepers.front().laws()[0].law->prepare());
  EXPECT_TRUE(comes_true([&] { return keepers.back().laws()[1].law->prepare(); }));
  EXPECT_FALSE(keepers.front().laws()[0].law->prepare());
  kill(copy.its_template, SIGCONT);
  EXPECT_TRUE(comes_true([&] { return keepers.front().laws()[0].law->prepare(); }));
}

TEST_F(Keeper, WithdrawsADamagedLibraryUntilItIsMended) {
  const InstalledLibrary library = install("mine", "none");
  ASSERT_TRUE(offers(library.fingerprint));
  damage(library.folder / "library.so");
  EXPECT_FALSE(law.prepare());
  ASSERT_TRUE(offers(Hash{}));
  EXPECT_TRUE(offers(install("mine", "none").fingerprint) && starts());
}

}  // namespace
}  // namespace tidal::law
