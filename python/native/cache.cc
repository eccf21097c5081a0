// The cache. A whole batch moves in one turn without the GIL, since in a model server each turn can cost
// milliseconds.
#include "tenure/cache.h"

#include <absl/container/inlined_vector.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <atomic>

#include "binding.h"
#include "client/cache/keeper.h"
#include "client/cache/keeper_start.h"
#include "core/base/duration.h"
#include "core/config/config.h"
#include "core/config/size.h"

namespace tenure::python {
namespace {

using namespace py::literals;
using SharedCache = std::shared_ptr<Cache>;
template <typename T>
using Batch = absl::InlinedVector<T, 1>;

// The cache's thread never takes the GIL, so the next call logs what it had to say.
std::atomic<std::string*> last_warning = nullptr;

template <typename Call>
void call_cache(Call call) {
  without_gil(call);
  if (last_warning == nullptr) return;
  if (const std::unique_ptr<std::string> warning{last_warning.exchange(nullptr)}) {
    py::module_::import("logging").attr("getLogger")("tenure.cache").attr("warning")("%s", to_text(*warning));
  }
}

// A str is the same key as its UTF-8.
std::string to_key(py::handle key, const char* what = "key") {
  if (PyBytes_Check(key.ptr()))
    return {PyBytes_AS_STRING(key.ptr()), static_cast<size_t>(PyBytes_GET_SIZE(key.ptr()))};
  if (!PyUnicode_Check(key.ptr())) {
    throw py::type_error(fmt::format("a {} must be str or bytes, not {}", what, Py_TYPE(key.ptr())->tp_name));
  }
  const auto bytes =
      py::reinterpret_steal<py::object>(PyUnicode_AsEncodedString(key.ptr(), "utf-8", "surrogatepass"));
  if (!bytes) throw py::error_already_set();
  return to_key(bytes);
}

Batch<std::string> to_keys(const py::list& keys) {
  Batch<std::string> texts;
  for (const py::handle key : keys) Cache::check_key(texts.emplace_back(to_key(key)));
  return texts;
}

Batch<std::string_view> views_of(const Batch<std::string>& texts) { return {texts.begin(), texts.end()}; }

template <typename Byte>
struct ValueBuffers {
  explicit ValueBuffers(py::handle object)
      : held(object, std::is_const_v<Byte> ? PythonBuffer::to_send : PythonBuffer::to_fill),
        parts(held.parts<Byte>()) {}

  Buffers held;
  std::vector<std::span<Byte>> parts;
};

template <typename Byte>
Batch<ValueBuffers<Byte>> to_buffers(const py::list& objects, size_t keys) {
  Batch<ValueBuffers<Byte>> buffers;
  for (const py::handle object : objects) buffers.emplace_back(object);
  if (buffers.size() != keys) {
    throw py::value_error(fmt::format("there are {} keys but {} buffers", keys, buffers.size()));
  }
  return buffers;
}

SharedCache open(const OptionalPath& directory, py::handle head, const OptionalPath& socket,
                 py::handle name_space, py::handle capacity, double timeout, bool shared) {
  const ConnectOptions place = locating(directory, head, socket);
  CacheOptions options{
      .socket = place.socket,
      .directory = place.directory,
      .head = place.head,
      .name_space = to_key(name_space, "namespace"),
      .timeout = to_timeout(timeout),
      .keeper_command = cache::usual_keeper_command(),
      .warn = [](const std::string& text) { delete last_warning.exchange(new std::string(text)); },
      .interrupted = GilReleased::interrupted,
      .shared = shared};
  if (!capacity.is_none()) options.capacity = to_unsigned(capacity, "capacity");
  py::module_::import("logging");  // a warning may be that no file can be opened
  SharedCache cache;
  call_cache([&] {
    cache = {new Cache(options), [](Cache* dropped) {
               const GilReleased released;
               delete dropped;
             }};
  });
  return cache;
}

// With `before`, the values are a prompt's pages, here and in get_many_into().
std::vector<bool> set_many(Cache& self, const py::list& keys, const py::list& values, py::handle group,
                           py::handle after, const std::optional<py::list>& before) {
  const Batch<std::string> texts = to_keys(keys);
  const Batch<std::string> head = before ? to_keys(*before) : Batch<std::string>();
  const std::string name = to_key(group, "group");
  const std::string previous = to_key(after, "group");
  const auto buffers = to_buffers<const std::byte>(values, texts.size());
  Batch<CacheSet> items;
  for (size_t at = 0; at < texts.size(); ++at) items.push_back({texts[at], buffers[at].parts});
  call_cache([&] {
    if (!before) return self.set_many(items, {name, previous});
    self.set_prefix(items, views_of(head),
                    name.empty() ? std::nullopt : std::optional(CacheGroup{name, previous}));
  });
  std::vector<bool> stored;
  for (const CacheSet& item : items) stored.push_back(item.stored);
  return stored;
}

py::list get_many_into(Cache& self, const py::list& keys, const py::list& targets, bool exact,
                       const std::optional<py::list>& before) {
  const Batch<std::string> texts = to_keys(keys);
  const Batch<std::string> head = before ? to_keys(*before) : Batch<std::string>();
  const auto buffers = to_buffers<std::byte>(targets, texts.size());
  Batch<CacheGet> items;
  for (size_t at = 0; at < texts.size(); ++at) items.push_back({texts[at], buffers[at].parts, exact});
  call_cache([&] {
    if (!before) return self.get_many(items);
    self.get_prefix_into(items, views_of(head));
  });
  py::list sizes;
  for (size_t at = 0; at < items.size(); ++at) {
    if (items[at].size && !items[at].loaded && !exact) {
      throw py::value_error(fmt::format("the value has {} bytes, but its buffer only {}", *items[at].size,
                                        buffers[at].held.size()));
    }
    sizes.append(items[at].loaded ? py::cast(items[at].size) : py::none());
  }
  return sizes;
}

// A short value or a miss takes one look-up.
py::object get(Cache& self, py::handle key) {
  constexpr size_t kGuess = 448;  // fits Python's own allocator
  const std::string text = to_key(key);
  for (NewBytes value(kGuess, PY_SSIZE_T_MAX);;) {
    const std::span<std::byte> room = value.bytes();
    CacheGet item{text, {&room, 1}};
    call_cache([&] { self.get_many({&item, 1}); });
    if (!item.size) return py::none();
    if (item.loaded && *item.size == room.size()) return value.object();
    if (item.loaded) return py::bytes(reinterpret_cast<const char*>(room.data()), *item.size);
    value = NewBytes(*item.size, PY_SSIZE_T_MAX);
  }
}

// Each value's bytes object is made first, at the size that the index gives, and is then filled in place.
py::list get_many(Cache& self, const py::list& keys) {
  const Batch<std::string> texts = to_keys(keys);
  Batch<NewBytes> values;
  Batch<std::span<std::byte>> parts(texts.size());
  Batch<CacheGet> items;
  std::vector<std::optional<uint64_t>> sizes;
  // Any call may have to join the host, as in a forked child, and the thread that does so needs the GIL.
  call_cache([&] { sizes = self.size_of_many(views_of(texts)); });
  for (size_t key = 0; key < texts.size(); ++key) {
    if (const std::optional<uint64_t> size = sizes[key]) {
      parts[items.size()] = values.emplace_back(*size, PY_SSIZE_T_MAX).bytes();
      items.push_back({texts[key], {&parts[items.size()], 1}, true});
    }
  }
  call_cache([&] {
    if (!items.empty()) self.get_many(items);
    if (items.size() < texts.size()) self.count_misses(texts.size() - items.size());
  });
  py::list results;
  for (size_t at = 0; const std::optional<uint64_t>& size : sizes) {
    while (size && items[at].size && !items[at].loaded) {  // it has been set again meanwhile, at another size
      parts[at] = (values[at] = NewBytes(*items[at].size, PY_SSIZE_T_MAX)).bytes();
      call_cache([&] { self.get_many({&items[at], 1}); });
    }
    results.append(size && items[at].loaded ? values[at].object() : py::none());
    at += size ? 1 : 0;
  }
  return results;
}

template <typename Call>
auto for_keys(Call call) {
  return [call](Cache& self, const py::list& keys) {
    const Batch<std::string> texts = to_keys(keys);
    const Batch<std::string_view> views = views_of(texts);
    decltype(std::invoke(call, self, views)) outcomes;
    call_cache([&] { outcomes = std::invoke(call, self, views); });
    return outcomes;
  };
}

std::vector<bool> exists_many(Cache& self, std::span<const std::string_view> keys) {
  std::vector<bool> found;
  for (const std::optional<uint64_t>& size : self.size_of_many(keys)) found.push_back(size.has_value());
  return found;
}

void count_misses(Cache& self, py::handle count) {
  const uint64_t misses = to_unsigned(count, "count");
  call_cache([&] { self.count_misses(misses); });
}

bool clear(Cache& self) {
  bool cleared = false;
  call_cache([&] { cleared = self.clear(); });
  return cleared;
}

py::object stats(Cache& self) {
  std::optional<Cache::Stats> got;
  call_cache([&] { got = self.stats(); });
  if (!got) return py::none();
  const NamespaceStats& own = got->name_space;
  return py::make_tuple(
      got->values, got->value_bytes, got->claimed_bytes, got->capacity, got->hits, got->misses,
      got->evictions, got->keeper_pid,
      py::make_tuple(own.values, own.bytes, in_seconds(own.coldest), own.hits, own.misses, own.evictions));
}

}  // namespace

void bind_cache(Module& module) {
  Class(py::class_<Cache, SharedCache>(module, "Cache", "What tenure.cache.Cache calls."))
      .def_new(open, "directory"_a, "head"_a, "socket"_a, "namespace"_a, "capacity"_a, "timeout"_a,
               "shared"_a)
      .def("set_many", set_many)
      .def("get", get)
      .def("get_many", get_many)
      .def("get_many_into", get_many_into)
      .def("exists_many", for_keys(exists_many))
      .def("touch_many", for_keys(&Cache::touch_many))
      .def("where_many", for_keys(&Cache::where_many))
      .def("delete_many", for_keys(&Cache::erase_many))
      .def("count_misses", count_misses)
      .def("clear", clear)
      .def("stats", stats);
  module.attr("MAX_CACHE_KEY_BYTES") = kMaxCacheKeyBytes;
  module.def("parse_size", cluster::parse_size, "text"_a, "In bytes.");
  module.def(
      "parse_duration",
      [](std::string_view text) {
        const auto time = parse_duration(text);
        return time ? std::optional(time->count()) : std::nullopt;
      },
      "text"_a, "In seconds, or None.");
  module.def(
      "set_keeper_command",
      [](std::vector<std::string> command) { cache::usual_keeper_command() = std::move(command); },
      "command"_a, "What to run where the agent cannot start a keeper. For before any cache is opened.");
  module.def(
      "run_keeper",
      [](const OptionalPath& directory, py::handle head, const OptionalPath& socket, bool on_demand) {
        const ConnectOptions place = locating(directory, head, socket);
        const auto found = cluster::find_agent_socket(place.socket, place.directory, place.head);
        without_gil([&] { cache::run_keeper(found, on_demand); });
      },
      "directory"_a, "head"_a, "socket"_a, "on_demand"_a, "What `tenure cache` does.");
}

}  // namespace tenure::python
