#include "client/agent_link/count_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "client/agent_link/messages.h"

namespace tenure::agent {
namespace {

struct Entry {
  std::string_view name() const { return {text.data(), strnlen(text.data(), text.size())}; }

  CountFile::Count count;
  std::array<char, 248> text{};
};
using Entries = std::array<Entry, 4096>;
static_assert(sizeof(Entry) == 256);

std::string busy_name(size_t device) { return "busy:" + std::to_string(device); }

}  // namespace

CountFile::CountFile() {
  // The kernel kills a process that passes this limit.
  if (rlimit size{}; getrlimit(RLIMIT_FSIZE, &size) != 0 || size.rlim_cur < sizeof(Entries)) return;
  Fd file(memfd_create("tenure-counts", MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), sizeof(Entries)) != 0) return;
  try {
    entries_ = Mapping(file, sizeof(Entries));
    file_ = std::move(file);
  } catch (const std::system_error&) {  // the agent still has what it asks for
  }
}

CountFile::Count& CountFile::named(std::string_view name) {
  if (!file_ || name.size() > sizeof(Entry::text) || name.find('\0') != std::string_view::npos)
    return uncopied_;
  const MutexLock lock(mutex_);
  for (Entry& entry : *entries_.as<Entries>()) {
    if (entry.name().empty()) std::ranges::copy(name, entry.text.begin());
    if (entry.name() == name) return entry.count;
  }
  return uncopied_;
}

CountFile::Count& CountFile::busy_refusals(size_t device) { return named(busy_name(device)); }

Json read_counts(const Fd& file) {
  std::map<std::string, uint64_t> counts;
  const bool is_memory = fcntl(file.get(), F_GET_SEALS) >= 0;  // or a read could hold up the beats
  Entry entry;
  for (off_t at = 0; is_memory && at < off_t{sizeof(Entries)}; at += sizeof entry) {
    if (pread(file.get(), &entry, sizeof entry, at) != sizeof entry || entry.name().empty()) break;
    counts[std::string(entry.name())] = entry.count;
  }
  Json busy = Json::array();
  for (size_t device = 0; device < kMaxDevices; ++device) busy.push_back(counts[busy_name(device)]);
  // A name that is not UTF-8 must come out as it does from a message.
  return Json::parse(dump({{"counts", counts}, {"busy_by_device", busy}}));
}

}  // namespace tenure::agent
