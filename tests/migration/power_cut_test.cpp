// Cuts the power before each system call by which a migration changes a disk. This program replaces
// those calls, so that it knows which names and contents have been synced by then.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <set>

#include "gateway/locks/witness_keeper.hpp"
#include "gateway/store/database.hpp"
#include "migration/folders/migrate.hpp"
#include "migration/old_data.hpp"
#include "migration/three_hosts.hpp"
#include "os/pack.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;

// Watches one folder, and collects each state in which a power cut could leave it.
class WatchedDisk {
 public:
  explicit WatchedDisk(fs::path folder) : folder_(std::move(folder)), synced_names_(names()) {
    for (const auto& [name, inode] : synced_names_) synced_[inode] = bytes_in(folder_ / name);
    watching = this;
  }
  WatchedDisk(const WatchedDisk&) = delete;
  WatchedDisk& operator=(const WatchedDisk&) = delete;
  ~WatchedDisk() { watching = nullptr; }

  // The disk may have taken new names without new contents, or the reverse.
  void cut() {
    const Names present = names();
    Contents written = synced_;
    for (const auto& [name, inode] : present) written[inode] = bytes_in(folder_ / name);
    outcomes_.insert({files_of(synced_names_, synced_), files_of(synced_names_, written),
                      files_of(present, synced_), files_of(present, written)});
  }

  void sync(int descriptor) {
    struct stat file {};
    ::fstat(descriptor, &file);
    const fs::path path = fmt::format("/proc/self/fd/{}", descriptor);
    if (S_ISREG(file.st_mode)) synced_[file.st_ino] = bytes_in(path);
    if (fs::equivalent(path, folder_)) synced_names_ = names();
  }

  [[nodiscard]] const std::set<Files>& outcomes() const { return outcomes_; }
  [[nodiscard]] Files synced() const { return files_of(synced_names_, synced_); }

  static inline WatchedDisk* watching = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

 private:
  using Names = std::map<fs::path, ino_t>;
  using Contents = std::map<ino_t, std::string>;

  [[nodiscard]] Names names() const {
    Names found;
    for (const fs::path& path : fs::directory_iterator{folder_}) {
      struct stat file {};
      ::stat(path.c_str(), &file);
      if (!path.string().ends_with("-shm")) found[path.filename()] = file.st_ino;
    }
    return found;
  }

  static Files files_of(const Names& names, Contents contents) {
    Files files;
    for (const auto& [name, inode] : names) files[name] = contents[inode];
    return files;
  }

  fs::path folder_;
  Names synced_names_;
  Contents synced_;
  std::set<Files> outcomes_;
};

// The same for a whole data folder. A file that was never synced may be empty after the cut.
class WatchedTree {
 public:
  explicit WatchedTree(fs::path root) : root_(std::move(root)) {
    for (const auto& [name, bytes] : files_in(root_)) synced_.insert(inode_of(root_ / name));
    watching = this;
  }
  WatchedTree(const WatchedTree&) = delete;
  WatchedTree& operator=(const WatchedTree&) = delete;
  ~WatchedTree() { watching = nullptr; }

  void cut() {
    Files files = files_in(root_);
    outcomes_.insert(files);
    for (auto& [name, bytes] : files) {
      if (!synced_.contains(inode_of(root_ / name))) bytes.clear();
    }
    outcomes_.insert(files);
  }

  void sync(int descriptor) {
    synced_.insert(inode_of(fmt::format("/proc/self/fd/{}", descriptor)));
  }

  [[nodiscard]] const std::set<Files>& outcomes() const { return outcomes_; }

  static inline WatchedTree* watching = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

 private:
  static ino_t inode_of(const fs::path& path) {
    struct stat file {};
    ::stat(path.c_str(), &file);
    return file.st_ino;
  }

  fs::path root_;
  std::set<ino_t> synced_;
  std::set<Files> outcomes_;
};

void cut_here() {
  if (WatchedTree::watching != nullptr) WatchedTree::watching->cut();
  if (WatchedDisk::watching != nullptr) WatchedDisk::watching->cut();
}

// No test here needs a real sync.
int note_sync(int descriptor) {
  cut_here();
  if (WatchedDisk::watching != nullptr) WatchedDisk::watching->sync(descriptor);
  if (WatchedTree::watching != nullptr) WatchedTree::watching->sync(descriptor);
  return 0;
}

std::string dump_of(const fs::path& file) {
  auto database = gateway::Database::open_as_it_is(file);
  std::string dump = fmt::format("{} {}", database.format().value_or(0), database.schema_steps());
  for (const auto& [table, columns] : database.query<std::string, std::string>(
           "SELECT m.name, group_concat('quote(' || c.name || ')', ' || ') FROM sqlite_master m, "
           "pragma_table_info(m.name) c WHERE m.type = 'table' GROUP BY m.name")) {
    dump += table + columns;
    for (const auto& [row] :
         database.query<std::string>(fmt::format("SELECT {} FROM {}", columns, table))) {
      dump += row;
    }
  }
  return dump;
}

// What a process would find in a folder with these files, after a migration or without one.
Files meaning_of(const Files& files, const char* name, bool migrates) {
  const ScratchFolder data;
  fs::create_directory(data / name);
  for (const auto& [file, bytes] : files) std::ofstream{data / name / file} << bytes;
  if (migrates) migrate_machine(data.path());
  Files meaning = files_in(data / name);
  std::erase_if(meaning, [](const auto& one) { return one.first.extension() == ".db-wal"; });
  for (auto& [file, bytes] : meaning) {
    if (file.extension() == ".db") bytes = dump_of(data / name / file);
    if ((file == "witness" || file == "witness-0") && !has_old_stores(data.path())) {
      std::vector<std::byte> entries;
      os::pack(gateway::WitnessFile{data / name}.load(), entries);
      bytes.assign(reinterpret_cast<const char*>(entries.data()), entries.size());
    }
  }
  return meaning;
}

class APowerCut : public testing::TestWithParam<std::tuple<int, const char*>> {};

TEST_P(APowerCut, AtAnyStepLeadsToTheSameResultAsNone) {
  const auto [format, name] = GetParam();
  const OldData data{format, {name}};
  const Files old = files_in(data / name);
  std::optional<WatchedDisk> disk{data / name};
  migrate_machine(data.path());
  disk->cut();
  const std::set<Files> outcomes = disk->outcomes();
  const Files synced = disk->synced();
  disk.reset();

  const Files wanted = meaning_of(files_in(data / name), name, false);
  EXPECT_TRUE(meaning_of(old, name, false) != wanted) << "nothing was migrated";
  EXPECT_TRUE(meaning_of(synced, name, false) == wanted) << "the result was not synced";
  EXPECT_GE(outcomes.size(), 5);
  for (const Files& found : outcomes) ASSERT_TRUE(meaning_of(found, name, true) == wanted);
}

INSTANTIATE_TEST_SUITE_P(Formats, APowerCut,
                         testing::Combine(testing::Values(2, 10, 11, 12, 13),
                                          testing::Values("turbine-2-seat-0", "plant-0",
                                                          "gateway-0")),
                         [](const auto& each) {
                           const std::string name = std::get<1>(each.param);
                           return fmt::format("{}_{}", std::get<0>(each.param),
                                              name.substr(0, name.find('-')));
                         });

void expect_one_result_after_any_cut(const char* site, HostId host) {
  const OldMachine machine{site, host};
  std::optional<WatchedTree> tree{machine.path()};
  regroup_machine(machine.launch);
  tree->cut();
  const std::set<Files> outcomes = tree->outcomes();
  tree.reset();
  EXPECT_GE(outcomes.size(), host == OldMachine::plant ? 4 : 12);  // six renames and six writes
  for (const Files& found : outcomes) {
    const ScratchFolder data;
    for (const auto& [file, bytes] : found) {
      create_directories((data.path() / file).parent_path());
      std::ofstream{data.path() / file} << bytes;
    }
    LaunchPlan launch = machine.launch;
    launch.data = data.path();
    regroup_machine(launch);
    ASSERT_TRUE(files_in(data.path()) == files_in(machine.path())) << site << host;
  }
}

TEST(ARegroupingThatIsCutOff, AtAnyStepLeadsToTheSameResultAsNone) {
  for (const char* site : {"home", "away"}) {
    for (HostId host = 0; host <= OldMachine::plant; ++host) {
      expect_one_result_after_any_cut(site, host);
    }
  }
}

}  // namespace
}  // namespace tidal::migration

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved
extern "C" {

int fsync(int descriptor) { return tidal::migration::note_sync(descriptor); }
int fdatasync(int descriptor) { return tidal::migration::note_sync(descriptor); }

ssize_t pwrite64(int descriptor, const void* bytes, size_t count, off64_t offset) {
  tidal::migration::cut_here();
  return ::syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  return pwrite64(descriptor, bytes, count, offset);
}

int rename(const char* from, const char* to) noexcept {
  tidal::migration::cut_here();
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
