#include "gateway/store/database.hpp"

#include <fmt/format.h>
#include <sqlite3.h>

#include "core/base/format.hpp"
#include "core/base/overloaded.hpp"

namespace tidal::gateway {
namespace {

// SQLite keeps this as the file's application id: "Td", the format, and the format's complement. So
// a flipped bit is damage, and not a format.
constexpr std::uint32_t mark_of(Format format) {
  return 0x5464'0000U | std::uint32_t{format} << 8U | (0xffU ^ format);
}

}  // namespace

// A checkpoint would copy from the log's hole into the file, if the kernel has dropped those pages.
// The next opening checks the log first.
void Database::Closer::operator()(sqlite3* connection) const {
  if (log && log->has_failed()) {
    sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  }
  sqlite3_close_v2(connection);
}

void Database::Closer::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

// Closing would otherwise move the write-ahead log into the file.
Database::Database(std::filesystem::path file) : file_(std::move(file)) {
  sqlite3* connection = nullptr;
  const int opened = sqlite3_open(file_.empty() ? ":memory:" : file_.c_str(), &connection);
  connection_.reset(connection);
  check(opened);
  sqlite3_busy_timeout(connection, 5'000);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

Database::Database(const std::filesystem::path& file, std::span<const std::string_view> migrations)
    : Database(file) {
  sqlite3* connection = connection_.get();
  const bool may_write = sqlite3_db_readonly(connection, "main") == 0;
  const std::size_t version = schema_steps();
  if (const std::optional<int> found = format();
      version > 0 && !Formats{}.reads_marked_file(found.value_or(0))) {
    throw DiskError(file_.string() + (found ? " is from a newer build; run that one"
                                            : " is from an earlier release; restart the gateway"),
                    false);
  }
  sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
  run_script("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL");
  run_script("PRAGMA journal_size_limit = 16000000");  // the log grows while a long read lasts

  // SQLite also declines to write to a file whose header it has found to name an unknown format.
  if (may_write && sqlite3_db_readonly(connection, "main") != 0) {
    throw DiskError(file_.string() + ": its header forbids writing", true);
  }
  for (std::size_t step = version; step < migrations.size(); ++step) {
    transaction([&] {
      run_script(fmt::format("{}; PRAGMA user_version = {}", migrations[step], step + 1));
      mark_format();  // so that an earlier release, which lacks this step, refuses the file
    });
  }
}

Database Database::open_as_it_is(const std::filesystem::path& file) { return Database{file}; }

std::optional<int> Database::format() {
  const auto [mark] = query<std::uint32_t>("PRAGMA application_id").at(0);
  const auto named = static_cast<Format>(mark >> 8U);
  if (mark == 0) return std::nullopt;
  if (mark == mark_of(named)) return named;
  throw DiskError(file_.string() + ": its header names no format", true);
}

void Database::mark_format() {
  run_script(fmt::format("PRAGMA application_id = {}", mark_of(oldest_format)));
}

std::size_t Database::schema_steps() {
  return std::get<0>(query<std::size_t>("PRAGMA user_version").at(0));
}

Database Database::open_or_replace(const std::filesystem::path& file,
                                   std::span<const std::string_view> migrations) {
  try {
    Database database{file, migrations};
    if (database.is_intact()) return database;
  } catch (const DiskError& error) {
    if (!error.is_damage()) throw;
  }
  set_aside(file);
  return {file, migrations};
}

// SQLite follows a link, and keeps its other files beside the target.
void Database::set_aside(const std::filesystem::path& file) {
  std::error_code absent;
  const std::string target = weakly_canonical(file, absent);
  if (absent) return;
  for (const char* suffix : {"", "-wal", "-shm"}) {
    std::filesystem::rename(target + suffix, target + ".damaged" + suffix, absent);
  }
}

bool Database::is_intact() {
  return std::get<0>(query<std::string>("PRAGMA integrity_check(1)").at(0)) == "ok";
}

void Database::transaction(const std::function<void()>& work) {
  execute("BEGIN IMMEDIATE");
  try {
    work();
    execute("COMMIT");
  } catch (...) {
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

void Database::sync() {
  if (const auto opened = log()) opened->sync();
}

// The transaction keeps other connections from writing meanwhile.
std::shared_ptr<WriteAheadLog> Database::log() {
  if (!log_ && !file_.empty()) {
    const char* name = sqlite3_filename_wal(sqlite3_db_filename(connection_.get(), "main"));
    transaction([&] { log_ = std::make_shared<WriteAheadLog>(name); });
    connection_.get_deleter().log = log_;
  }
  return log_;
}

void Database::read(sqlite3_stmt* row, int column, std::string& cell) {
  const auto* text = static_cast<const char*>(sqlite3_column_blob(row, column));
  cell.assign(text, text + sqlite3_column_bytes(row, column));
}

void Database::read(sqlite3_stmt* row, int column, Blob& cell) {
  const auto* bytes = static_cast<const std::byte*>(sqlite3_column_blob(row, column));
  cell.assign(bytes, bytes + sqlite3_column_bytes(row, column));
}

std::int64_t Database::integer_at(sqlite3_stmt* row, int column) {
  return sqlite3_column_int64(row, column);
}

bool Database::is_null_at(sqlite3_stmt* row, int column) {
  return sqlite3_column_type(row, column) == SQLITE_NULL;
}

void Database::run(std::string_view sql, std::initializer_list<Binding> bindings,
                   const std::function<void(sqlite3_stmt*)>& on_row) {
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> in_use{compiled(sql),
                                                                       sqlite3_reset};
  sqlite3_stmt* statement = in_use.get();
  int position = 0;
  // To SQLite a null pointer is NULL, and an empty string or blob may have one.
  const auto start_of = [](const auto& range) {
    return range.empty() ? "" : static_cast<const char*>(static_cast<const void*>(range.data()));
  };
  const auto bind =
      Overloaded{[&](std::nullptr_t) { return sqlite3_bind_null(statement, position); },
                 [&](std::int64_t value) { return sqlite3_bind_int64(statement, position, value); },
                 [&](std::string_view text) {
                   return sqlite3_bind_text64(statement, position, start_of(text), text.size(),
                                              SQLITE_STATIC, SQLITE_UTF8);
                 },
                 [&](std::span<const std::byte> bytes) {
                   return sqlite3_bind_blob64(statement, position, start_of(bytes), bytes.size(),
                                              SQLITE_STATIC);
                 }};
  for (const Binding& value : bindings) {
    ++position;
    check(std::visit(bind, value));
  }
  int code = SQLITE_ROW;
  while ((code = sqlite3_step(statement)) == SQLITE_ROW) on_row(statement);
  if (code != SQLITE_DONE) check(code);
}

sqlite3_stmt* Database::compiled(std::string_view sql) {
  if (const auto known = statements_.find(sql); known != statements_.end()) {
    return known->second.get();
  }
  sqlite3_stmt* statement = nullptr;
  check_fits_schema(sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()),
                                       &statement, nullptr));
  statements_[std::string{sql}].reset(statement);
  return statement;
}

void Database::run_script(const std::string& sql) {
  check_fits_schema(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

// The statements are fixed, and fit every sound file. So if one names what the file lacks, such as
// a column, it is the file that has changed.
void Database::check_fits_schema(int code) const {
  if (code != SQLITE_ERROR) return check(code);
  throw DiskError(fmt::format("{}: {}", file_.string(), sqlite3_errmsg(connection_.get())), true);
}

void Database::check(int code) const {
  if (code == SQLITE_OK) return;
  throw DiskError(fmt::format("{}: {}", file_.string(), sqlite3_errmsg(connection_.get())),
                  code == SQLITE_CORRUPT || code == SQLITE_NOTADB);
}

}  // namespace tidal::gateway
