// The operator's side of extents.
#include "tenure/fabric.h"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "binding.h"
#include "core/base/mutex.h"
#include "core/base/owning_process.h"
#include "core/base/units.h"

namespace tenure::python {
namespace {

using namespace py::literals;

// Lets threads take turns, and keeps a forked child off its parent's connections.
class SharedFabric {
 public:
  explicit SharedFabric(const std::filesystem::path& directory)
      : fabric_(std::make_unique<Fabric>(directory)) {}
  SharedFabric(const SharedFabric&) = delete;
  SharedFabric& operator=(const SharedFabric&) = delete;
  ~SharedFabric() {
    if (!process_.is_this()) std::ignore = fabric_.release();
  }

  template <typename Use>
  auto use(Use use) {
    if (!process_.is_this()) {
      throw Error(Failure::kUnavailable,
                  "this Fabric belongs to the parent process; make another after a fork");
    }
    return without_gil([&] {
      const MutexLock lock(mutex_);
      return use(*fabric_);
    });
  }

 private:
  const OwningProcess process_;
  Mutex mutex_;
  std::unique_ptr<Fabric> fabric_ ABSL_PT_GUARDED_BY(mutex_);
};

std::string to_host(py::handle host) {
  return py::isinstance<py::str>(host) ? host.cast<std::string>() : std::to_string(to_unsigned(host, "host"));
}

BlockRange to_range(py::handle blocks) {
  if (PyRange_Check(blocks.ptr()) == 0) {
    throw py::type_error("blocks are listed as a range, such as range(512, 1024)");
  }
  if (!py::getattr(blocks, "step").equal(py::int_(1)) ||
      !py::bool_(py::reinterpret_borrow<py::object>(blocks))) {
    throw py::value_error("a range of blocks must not be empty, and its step must be 1");
  }
  const uint64_t first = to_unsigned(blocks.attr("start"), "a block");
  return {first, to_unsigned(blocks.attr("stop"), "a block") - first};
}

py::object record(const char* name) { return py::module_::import("tenure.extents").attr(name); }

template <typename T>
py::list to_python(const std::vector<T>& items);

py::object to_python(const BlockRange& range) { return to_python_range(range); }

py::object to_python(const Extent& extent) {
  return record("Extent")(extent.head, extent.device, to_text(extent.id), to_text(extent.tag),
                          extent.accepted, extent.blocks, to_python(extent.ranges),
                          in_seconds(extent.time_left));
}

py::object to_python(const PendingRelease& release) {
  return record("PendingRelease")(release.head, release.device, release.kind, to_text(release.tag),
                                  to_python(release.range), release.outstanding,
                                  in_seconds(release.time_left));
}

template <typename T>
py::list to_python(const std::vector<T>& items) {
  py::list list;
  for (const T& item : items) list.append(to_python(item));
  return list;
}

py::object add(SharedFabric& self, py::handle host, const std::string& tag, py::handle blocks,
               bool contiguous, const py::iterable& ranges, const std::string& id, double lifetime,
               double timeout) {
  AddOrder order{tag, to_unsigned(blocks, "blocks"), contiguous, {}, id, to_timeout(lifetime, "lifetime")};
  for (const py::handle range : ranges) order.ranges.push_back(to_range(range));
  return to_python(self.use(
      [&, name = to_host(host)](Fabric& fabric) { return fabric.add(name, order, to_timeout(timeout)); }));
}

uint64_t release(SharedFabric& self, py::handle host, const std::string& tag, py::handle range,
                 py::handle blocks, double lifetime, double wait) {
  const ReleaseOrder order{tag, range.is_none() ? BlockRange() : to_range(range),
                           to_unsigned(blocks, "blocks"), to_timeout(lifetime, "lifetime")};
  return self.use([&, name = to_host(host)](Fabric& fabric) {
    return fabric.release(name, order, to_timeout(wait, "wait"));
  });
}

uint64_t held_by(SharedFabric& self, py::handle host, double timeout) {
  return self.use(
      [&, name = to_host(host)](Fabric& fabric) { return fabric.held_by(name, to_timeout(timeout)); });
}

void reclaim(SharedFabric& self, py::handle host, double timeout) {
  self.use([&, name = to_host(host)](Fabric& fabric) { fabric.reclaim(name, to_timeout(timeout)); });
}

py::object list(SharedFabric& self, double timeout) {
  const Listing listing = self.use([&](Fabric& fabric) { return fabric.list(to_timeout(timeout)); });
  return record("Listing")(to_python(listing.extents), to_python(listing.releases), listing.unreached);
}

}  // namespace

void bind_fabric(Module& module) {
  Class(py::class_<SharedFabric>(module, "Fabric",
                                 "Gives hosts capacity, and takes it back. Needs the managers' key."))
      .def_new(
          +[](const std::filesystem::path& directory) { return std::make_unique<SharedFabric>(directory); },
          "directory"_a)
      .def("add", add, "host"_a, "tag"_a, "blocks"_a = 0, py::kw_only(), "contiguous"_a = false,
           "ranges"_a = py::tuple(), "id"_a = "", "lifetime"_a = in_seconds(AddOrder().lifetime),
           timeout_argument(),
           "Offers `blocks`, or the listed `ranges`. A repeat with the same id is the same offer.")
      .def("release", release, "host"_a, py::kw_only(), "tag"_a = "", "range"_a = py::none(), "blocks"_a = 0,
           "lifetime"_a = in_seconds(ReleaseOrder().lifetime), "wait"_a = 0.0,
           "Asks for blocks by tag, range or amount. Returns how many are still held after up to `wait`.")
      .def("held_by", held_by, "host"_a, timeout_argument(), "The blocks that reclaim() would take.")
      .def("reclaim", reclaim, "host"_a, timeout_argument(),
           "Fences the host, and waits until its blocks are free.")
      .def("list", list, timeout_argument(), "Every extent, open offer and standing release request.");
}

}  // namespace tenure::python
