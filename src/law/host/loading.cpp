#include "law/host/loading.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "law/host/guarded_call.hpp"

namespace tidal::law {
namespace {

link_map* runtime = nullptr;  // the first object in the library's namespace
link_map* library = nullptr;

link_map* open_object(Lmid_t space, const char* path) {
  void* handle = dlmopen(space, path, RTLD_NOW);
  if (handle != nullptr) return static_cast<link_map*>(handle);
  std::string_view reason = dlerror();
  if (reason.starts_with(library_path)) reason.remove_prefix(std::strlen(library_path) + 2);
  abandon_call("it cannot be loaded: ", reason);
}

std::span<const Elf64_Phdr> segments_of(const link_map& object) {
  const auto& header = *at_address<Elf64_Ehdr>(object.l_addr);
  return {at_address<Elf64_Phdr>(object.l_addr + header.e_phoff), header.e_phnum};
}

// What the linker made read-only after relocating it stays so.
bool track_object(WrittenPages& pages, const link_map& object) {
  std::uintptr_t constant_until = 0;
  for (const Elf64_Phdr& segment : segments_of(object)) {
    if (segment.p_type == PT_GNU_RELRO) constant_until = segment.p_vaddr + segment.p_memsz;
  }
  for (const Elf64_Phdr& segment : segments_of(object)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const std::uintptr_t begin = std::max(segment.p_vaddr, constant_until) / page_bytes;
    const std::uintptr_t end = (segment.p_vaddr + segment.p_memsz + page_bytes - 1) / page_bytes;
    if (begin < end &&
        !pages.track(object.l_addr + begin * page_bytes, object.l_addr + end * page_bytes)) {
      return false;
    }
  }
  return true;
}

// The dynamic linker is in every namespace, and is the host's.
bool is_the_librarys(const link_map& object) {
  return object.l_addr - arena_address < arena_slots * arena_slot_bytes;
}

}  // namespace

DisconFunction load_library() {
  runtime = open_object(LM_ID_NEWLM, runtime_path);
  Lmid_t space{};
  dlinfo(runtime, RTLD_DI_LMID, &space);
  library = open_object(space, library_path);
  for (const Elf64_Phdr& segment : segments_of(*library)) {
    if (segment.p_type == PT_TLS) {
      abandon_call("it is not restorable: it has thread-local variables; make them global");
    }
  }
  void* function = dlsym(library, "DISCON");
  if (function == nullptr) abandon_call("it exports no function named DISCON");
  return reinterpret_cast<DisconFunction>(function);
}

int* errno_of_library() {
  void* function = dlsym(library, "__errno_location");
  return function != nullptr ? reinterpret_cast<int* (*)()>(function)() : &errno;
}

bool track_globals(WrittenPages& pages) {
  for (const link_map* object = runtime->l_next; object != nullptr; object = object->l_next) {
    if (is_the_librarys(*object) && !track_object(pages, *object)) return false;
  }
  return true;
}

bool scrub_library(Scrubber& scrubber) {
  // The first block begins within a page of the header's end.
  const std::size_t heap_bytes = sizeof(HeapHeader) + page_bytes + heap_header().used_bytes;
  bool fits = scrubber.add(heap_address, heap_address + std::min(heap_bytes, heap_room_bytes));
  for (const link_map* object = runtime->l_next; object != nullptr; object = object->l_next) {
    if (!is_the_librarys(*object)) continue;
    for (const Elf64_Phdr& segment : segments_of(*object)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0) continue;
      const std::uintptr_t begin = object->l_addr + segment.p_vaddr;
      fits = fits && scrubber.add(begin, begin + segment.p_memsz);
    }
  }
  return fits;
}

}  // namespace tidal::law
