// _disk BACKING MOUNT FLAG: shows BACKING at MOUNT. Every sync fails while the file FLAG exists.
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <stdio.h>
#include <unistd.h>

typedef struct fuse_file_info File;

static const char *backing, *flag;

static int result(long value) { return value < 0 ? -errno : (int)value; }
static const char* at(const char* path) { return path[1] ? path + 1 : "."; }

static void* on_init(struct fuse_conn_info* connection, struct fuse_config* config) {
  config->use_ino = config->hard_remove = 1;
  config->entry_timeout = config->attr_timeout = 0;
  if (chdir(backing)) _exit(2);
  return NULL;
}

static int on_getattr(const char* path, struct stat* status, File* file) {
  return result(file ? fstat(file->fh, status) : lstat(at(path), status));
}
static int on_readlink(const char* path, char* target, size_t room) {
  const long size = readlink(at(path), target, room - 1);
  return size < 0 ? -errno : (target[size] = 0);
}
static int on_mkdir(const char* path, mode_t mode) { return result(mkdir(at(path), mode)); }
static int on_unlink(const char* path) { return result(unlink(at(path))); }
static int on_rmdir(const char* path) { return result(rmdir(at(path))); }
static int on_rename(const char* from, const char* to, unsigned flags) {
  return result(renameat2(AT_FDCWD, at(from), AT_FDCWD, at(to), flags));
}
static int on_link(const char* from, const char* to) { return result(link(at(from), at(to))); }
static int on_chmod(const char* path, mode_t mode, File* file) {
  return result(chmod(at(path), mode));
}
static int on_truncate(const char* path, off_t size, File* file) {
  return result(file ? ftruncate(file->fh, size) : truncate(at(path), size));
}
static int on_create(const char* path, mode_t mode, File* file) {
  const int opened = open(at(path), (file->flags & (O_CREAT | O_EXCL | O_TRUNC)) | O_RDWR, mode);
  file->fh = opened;
  return opened < 0 ? -errno : 0;
}
static int on_open(const char* path, File* file) { return on_create(path, 0, file); }
static int on_release(const char* path, File* file) { return close(file->fh); }
static int on_statfs(const char* path, struct statvfs* status) {
  return result(statvfs(".", status));
}
static int on_read(const char* path, char* bytes, size_t size, off_t offset, File* file) {
  return result(pread(file->fh, bytes, size, offset));
}
static int on_write(const char* path, const char* bytes, size_t size, off_t offset, File* file) {
  return result(pwrite(file->fh, bytes, size, offset));
}
static int on_sync(const char* path, int only_data, File* file) {
  return access(flag, F_OK) ? 0 : -EIO;
}
static int on_readdir(const char* path, void* list, fuse_fill_dir_t add, off_t offset, File* file,
                      enum fuse_readdir_flags flags) {
  DIR* folder = opendir(at(path));
  if (!folder) return -errno;
  for (struct dirent* entry; (entry = readdir(folder));) {
    const struct stat status = {.st_ino = entry->d_ino, .st_mode = DTTOIF(entry->d_type)};
    add(list, entry->d_name, &status, 0, 0);
  }
  return closedir(folder);
}

int main(int count, char** words) {
  static const struct fuse_operations operations = {.init = on_init,
                                                    .getattr = on_getattr,
                                                    .readlink = on_readlink,
                                                    .mkdir = on_mkdir,
                                                    .unlink = on_unlink,
                                                    .rmdir = on_rmdir,
                                                    .rename = on_rename,
                                                    .link = on_link,
                                                    .chmod = on_chmod,
                                                    .truncate = on_truncate,
                                                    .create = on_create,
                                                    .open = on_open,
                                                    .release = on_release,
                                                    .statfs = on_statfs,
                                                    .read = on_read,
                                                    .write = on_write,
                                                    .fsync = on_sync,
                                                    .fsyncdir = on_sync,
                                                    .readdir = on_readdir};
  if (count != 4) return 2;
  backing = words[1];
  flag = words[3];
  char* options[] = {words[0], "-f", words[2]};
  return fuse_main(3, options, &operations, NULL);
}
